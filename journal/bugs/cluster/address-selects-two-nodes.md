# An address could make `node remove` remove the wrong node, or two

**Found by** an independent test of the operator's tools, as a lead from reading the code.

**Cause.** A dead node keeps its address in the map, so a new node with another name can share it. The command took the one with the lower ID.
It then resolved the address again, to follow a new identity, and so removed the other too.

**Fix.** An argument that matches nodes with different names is refused, and the command follows only a node with the first one's name.

**A regression.** At first it followed the name, whatever the argument. An independent test of the fix showed that `node remove OLD_ID` then also
removed the healthy replacement. The successor must now match the argument too.

**Test.** `an_address_that_two_nodes_have_selects_neither`, which fails without the check. `a_command_follows_only_a_successor_that_its_argument_selects` covers the successor.

**Cost.** The operator must give the name in that case.
