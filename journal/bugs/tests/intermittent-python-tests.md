# Four Python tests could fail now and then

**Found by** an audit of the tests outside the mount, with repeated runs on an overloaded machine.

| Test | Failing interleaving | Fix | Failures before | After |
|---|---|---|---|---|
| `test_signal_handler_uses_what_it_interrupted` | SIGSTOP is asynchronous, so the nodes answered the call that had to block | The script waits for state `T` | 1 of 300 | 0 of 900 |
| `test_minority_serves_stale_reads_and_refuses_writes` | A follower learns of a commit with the next entry or heartbeat. The 200 writes had to last 50 ms for node 2 to learn of the file's creation | Node 0 is killed first, so every commit needs node 2, and a later one in each group tells it of the others | 4 of 12 with only 2 writes, in place of a fast disk | 0 of 80 |
| `test_one_lost_write_is_detected[mount]` | The added write could legally take the version of a call with an unknown outcome, if a restore or truncation then hid it. Beside many such calls, the checker also reached its limit of states | The test copies the shortest write that a read of the size follows without such a call | 6 of 438 mount writes in 14 histories | None of the eligible ones among the 8 shortest writes per interface in 16 histories |
| `test_close_ends_the_connections` | A write returned at its quorum, and `close` ran during the handshake with the third node | The product was wrong: see [its entry](../client/closed-client-keeps-connections.md) | 3 of 3 with a paused node; 0 of 400 without | 0 of 3 |

**Cost.** None for the three changes of tests.
