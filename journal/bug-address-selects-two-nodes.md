# An address could make `node remove` remove the wrong node, or two

**Found by** an independent test of the operator's tools, as a lead from reading the code.

**Cause.** A dead node keeps its address in the map, so a new node with another name can share it. The command took the one with the lower ID.
It then resolved the address again, to follow a new identity, and so removed the other too.

**Fix.** An argument that matches nodes with different names is refused, and the command follows the name.

**Test.** `an_address_that_two_nodes_have_selects_neither`, which fails without the check. A node that takes the address during the wait has no test.

**Cost.** The operator must give the name in that case.
