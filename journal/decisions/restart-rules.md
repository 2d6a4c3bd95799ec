# Restart rules for Raft replicas

## Problem

Raft assumes that a disk keeps what it acknowledged. A restored backup breaks that silently: commit on
A and B, restore B, stop A, and B and C elect a leader without the commit. Yet two nodes must resume
after a power loss that the third does not survive, and to them both situations look alike.

## Options

| Option | Result |
|---|---|
| Trust the disk | Loses acknowledged writes in the case above |
| Rejoin under a new identity after every restart | Needs a majority that did not restart, so a power loss stops the group for good |
| Ask all other members after every restart | Safe, but two survivors wait for an operator |
| Ask all, unless witnesses confirm the disk | Chosen |

## What was wrong in the first rules

The first rules were: ask every other member for its term and last position, then vote only in later
terms and for logs at least that current. They looked obviously right, and had two safety bugs.

**Reports must be consistent with each other.** The stateright model (`crates/raft/src/recovery/model.rs`)
found this in 12 steps. Leader L sends entry e to R and B while its own fsync is pending. R acknowledges
and is rolled back. B reports before e arrives, and then acknowledges, so L commits. L crashes, loses e,
and reports. No report contains e, and R votes for L. Collecting all reports again whenever a peer
shows a new incarnation fixes it. That also replaced an earlier liveness fix, which kept the lowest
report of each peer so that nobody waits for an entry that a crash has destroyed.

**A former voter needs the vote limit too.** To let a learner replace a dead voter, a replica that a
quorum reported as no voter was exempt from the rules. The random fault test lost a commit in about 1 of
100 seeds: a removed voter was restored to a backup in which it was a voter, passed as exempt, and
elected another removed voter under their old membership. Such a replica now needs only a quorum of
reports, but is bound by their positions. The model has no membership changes, so it could not find this.

Smaller corrections:

- Incarnations are random, because a counter would be rolled back with the disk. They therefore have no
  order, and "drop messages from earlier incarnations" cannot be implemented. Instead, a message is
  addressed to one incarnation, and any change of the sender's incarnation resets its progress.
- A file cannot hold its own ctime, and a second file that holds it leaves a crash window. Two files that
  are replaced alternately, each with the ctime of the other, have no such window.
- Freezing the generation while any group recovers would let one stuck group blind the witnesses for all
  others. Suspicion is therefore per replica: it stores the disk's lineage when it is up to date.
- A node raises its generation only if a peer knows the current one. An isolated node would otherwise
  move away from its witnesses and never be confirmed.
- A founder that lost power between its first snapshot and its first log record looked damaged.
- With corruption in all three logs, every replica fell back to its snapshot and the group resumed from
  there without notice. A replica now remembers the committed index of the log that it lost.
- Witnesses stored what they learned at most once a second. In 1 of 1,000 simulations, power failed within
  two seconds of a healed fault, and the bare majority waited. A witness that lags now writes at once.
- A membership change counted as complete when it was committed. After a power loss nobody knew that it
  was, and a replica waited for the voter that had since been removed. One more entry now follows it.
- Storage groups turned out to need no witnesses, because a new epoch is writable without the third member.

## The model

It runs the production `Recovery` type inside an abstract group of three, with votes and acknowledgements
that may arrive arbitrarily late. Liveness is checked as a property of every state: a fair schedule
without further faults elects a leader. Witnesses are modelled as an oracle, and unit tests cover them.

| Defect | Violates |
|---|---|
| A quorum of reports suffices | Safety |
| No term limit, or a vote in the reported term | Safety |
| No position limit | Safety |
| Reports omit entries that are not durable yet | Safety |
| A second restart clears the suspicion | Safety |
| Restarts of peers are ignored | Safety and liveness |
| Only recovered replicas report | Liveness |
| No waiver for intact disks | Liveness of a bare majority |

A first version with an explicit backup action needed 2.7 million states to find the missing position
limit. Restoring to any earlier term and shorter log instead needed 53,000.

The corrected rules pass exhaustively with two terms and three restarts (16.9 million states), and with
three terms and one restart (824,000 states): `cargo test -p piecelog-raft --lib -- --ignored`. The
ordinary test run uses smaller bounds.
