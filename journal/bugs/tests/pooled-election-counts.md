# A test of elections pooled two of its rows

**Symptom.** With five seeds, pauses of 50 ms caused 1 to 7 elections, too few for the ratio of four that the extension of the timeouts must reach. The row was then added to
that of 100 ms, which could hide a regression.

**Fix.** Each mean pause has its own test again, with enough seeds for at least 100 elections. Each seed runs for 60 s, and these counts precede a later change of timing:

| Mean pause | Seeds | Elections with fixed timeouts | With the extension |
|---|---|---|---|
| 50 ms | 200 | 195 | 36 |
| 100 ms | 40 | 229 | 25 |
| 200 ms | 20 | 294 | 21 |

At 50 ms, 14 of the 36 elections came in the first 8 s, while the replicas had seen few gaps. The ratio of 5.4 is the closest to the limit.
