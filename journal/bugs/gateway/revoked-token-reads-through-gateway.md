# A cut-off node admitted a revoked token to the gateway

**Found by** an independent test of the gateway. With one of three nodes cut off, 8 of 20 requests with a revoked token returned a file that was written after the revocation.

**Cause.** The gateway asked one random node about the token, and then read from the majority with its own.

**Fix.** The gateway fetches the cluster map from every member of the root group each 400 ms, and also checks the token's ID against the newest map's revocations.

**Test.** `test_node_that_missed_a_revocation_admits_nobody`. The original script, with nftables for its iptables rules, gave 8 of 20 before and 0 of 20 after.

**Cost.** About ten small calls per second and gateway. Its start waits up to 2 s for a silent member.
