# Slow downloads had no total memory limit

**Found by** an independent test of the gateway. 48 paused downloads took 1.8 GB.

**Cause.** Each response prefetched 8 windows of 4 MiB, and neither their number nor their duration was limited.

**Fix.** All downloads share 64 such windows, each of which counts until the connection has sent it. Waiting for a window would have let 8 paused clients block all others, so a download without one reads 256 KiB at a time. Beyond 4,096 downloads the gateway answers 503, and `TCP_USER_TIMEOUT` closes a connection that accepts nothing for 10 minutes.

**Test.** `test_paused_downloads_share_a_memory_limit` fails without the fix, at 1.3 GB. In the original script, memory now grows by 269 MiB. The limit of 4,096 and the timeout were not tested.

**Cost.** Downloads are slower while others hold the shared windows. That was not measured.
