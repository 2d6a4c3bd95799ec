# Invariants are asserted on both sides

**Problem.** At 97b0e16, `raft`, `history` and `storage` had seven assertions. Later changes added more, but I1, I2, I6 and I9 each lacked one side,
and nothing showed that any of them fires.

**Rule.** An assertion checks only what its own process has computed. A value from a disk or the network gives an error, so the "consumer" of an invariant is the next step in the
same process. All are `assert!`, and so are part of release builds. Each costs a few comparisons per request or piece, and none is per byte. Their time was not measured.

| | Producer | Consumer |
|---|---|---|
| I1 | An accepted upload has a quorum | A record has as many durable pieces as were packed. Only a full pack loses its data, to a piece of its length |
| I2 | A request has one result, and a commit one version. A settled request does not run | An entry gives each request its result. A client repeats a request only after the end of its lease |
| I3 | A read index is not below the commit index | The applied state has reached the read index |
| I4 | A plan has the requested version | A fragment has all of its parts |
| I5 | The source of a pending clone is held | The version of an image is retained. A released version was held |
| I6 | A dead piece gets no reference, the floor only rises, and a death queue has only dead pieces | A node deletes only pieces of the log group that it has asked, and discards no container with live pieces |
| I7 | A failed batch is repeated in a later segment. A put is answered for its own record | A Raft acknowledgement is durable |
| I8 | An upload has one epoch, and an epoch one membership. A repair stores only the node's slot | A part is dropped only after a confirmation |
| I9 | A restarted replica votes within its limits. A storage node has sealed the earlier epochs when it rejoins | No replica leads or serves while it recovers. A storage node counts only toward epochs that began after its start |

## How they are tested

| Option | Verdict |
|---|---|
| Move each condition into a function, and call that with wrong arguments | Rejected. It tests `assert!`, and not whether a defect reaches it |
| A switch for faults in the product | Rejected. It adds branches to the write path |
| **Internal calls in the wrong order, and planted bugs where a unit needs a cluster** | Chosen |

Eleven unit tests in `history` and `client` expect the message of an assertion. The planted bugs of `raft` and `storage-service` name that message as
their symptom; `scripts/run_planted_bugs.py` runs them, and CI only checks that they apply. The seven of `raft` were run and fail with their message; the four of `storage-service` have not been run.
Neither kind reaches the quorum of an upload,
the three assertions of `log-service`, the two of `storage`, four of `history`, or those of I8 about memberships and slots.

**A wrong guess.** The first planted bug for the votes of I9 dropped the limit on the candidate's log, and the random faults did not expose it. Dropping the
whole check of a restarted replica does.

**Rejected assertion.** A query of piece states could assert that its pieces share one log group. One caller takes them from a response, so the check is at the deletion instead.
