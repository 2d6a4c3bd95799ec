# Client connections took all descriptors of a node

**Found by** an independent test, which once saw a node with a low limit of open files exit. With a hard limit of 256 on b3dce38, the
exit did not repeat, but all three nodes failed to write pieces and disk generations, and a connected client's writes timed out.

**Cause.** The limits of 15,000 clients, 3,000 handshakes and 2,048 cached files per disk ignored `RLIMIT_NOFILE`.

**Fix.** At its start, a node lowers them to at most 1/2, 1/16 and, for all disks together, 1/4 of that limit. Further clients are refused
with a message that states the limit.

**Test.** crates/faults/tests/test_descriptor_limit.py, which fails with b3dce38.

**Cost.** A node with a hard limit below 30,000 accepts fewer clients than it could before. deploy/piecelog.service sets 65,536.
The connections of other nodes, and up to 64 at `metrics_address`, share the remaining 3/16 with the Raft log.
