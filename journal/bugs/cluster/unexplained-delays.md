# Two unexplained delays that did not repeat

**Found by** independent fault runs (../../decisions/verification.md, "Not explained"). One aborted about 30 s into a cut-off of the root
leader (K27). In another, the wait for a healthy status after a power loss took three minutes too long (K28).

**Attempt to reproduce.** A debug build, three nodes, on a shared and overloaded machine:

```sh
piecelog-faults run --faults cut-off,kill-all --rounds 12 --max-fault-duration 40s --rate 50 --seed 27
```

The 12 cut-offs hit a random node for 4.8 to 34.3 s, and no write probe timed out. We did not record which of them hit the root
leader. After the 12 kills of all nodes, the cluster was fully redundant in 2.8 to 7.7 s. The 620,738 operations had no
violation. A kill keeps the page cache, so this was no true power loss.

Neither has a known cause, a fix or a test.

**Cost.** None, because nothing was changed.
