# Repair skipped the dead pieces that an absent log voter needed

**Found by** a review of the code, and then by an independent test of the operator's tools.

**Symptom.** Files were sealed while a log node was down, and the storage disks were replaced one at a time. After a recovery from that log node, the files were unreadable.

**Cause.** Nodes keep dead pieces until all voters know of their death, but a repair did not copy them. Each change of members removed one copy.

**Fix.** While the map shows a voter of the log group as down or hung, and the node has 25% free, a repair treats no piece as dead. Asking the leader for all voters would delay each page of a repair by a second.

**Cost.** A repair during the absence of a log voter also copies the data that has died in that time.

**Limit.** A repair skips the deaths of the seconds before the map shows the absence, until its next comparison.

**Test.** `repair_copies_the_replaced_pieces_that_an_absent_log_voter_refers_to`.
