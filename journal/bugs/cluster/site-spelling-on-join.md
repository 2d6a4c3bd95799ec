# A node could join with another letter case of its site

**Found by** an independent test of the manual, with `init`. `Hall-A` and `hall-a` counted as two sites, so one hall could hold two of three copies.

**Cause.** Names are compared byte by byte. `init` refuses such names, but a node with an edited configuration still joined.

**Fix.** The root leader refuses a registration that adds a spelling of a site or a failure domain of other nodes. Comparing without case everywhere was rejected, because it would change the
placement of existing clusters during a rolling upgrade. A cluster that has both spellings keeps running, and its nodes can move to either. It costs one pass over the nodes for each registration.

**Test.** `a_node_cannot_join_with_another_letter_case_of_a_site`.
