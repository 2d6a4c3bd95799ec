# Tests of the mount in outages had three races

**Found by** an audit of the tests, and runs with delays between their statements. The product was right in each case.

| Test | Cause | Fix | Failures before and after |
|---|---|---|---|
| `test_delayed_change_under_an_expired_lock_has_no_effect` | Its proxy delayed only the first request. Unless the test stopped the mount within about 220 ms, the mount repeated it through a follower, under a valid lock | The proxy delays every attempt. It recognizes them by their method, because Raft's messages name the directory too | 6 of 6 and 0 of 6, with 0.5 s before the SIGSTOP |
| The tests that expect a lock call to fail while the nodes are paused | SIGSTOP takes effect only once one thread has been scheduled. The others could still commit the request | `pause_processes` waits for the state `T` | 1 of 8 and 0 of 8, with each node's main thread at idle priority beside a busy loop |
| The tests that use `run_proxied_cluster` | It released each node's port before it chose the next, so two nodes could get the same | It holds all three reservations | 49 of 100,000 choices had a duplicate. Now none can |

**Cost.** None: only tests changed.
