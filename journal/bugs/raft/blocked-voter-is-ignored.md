# Five voters lost a commit that a running voter had

**Found by** an independent test of the operator's tools. Three of five voters acknowledged a write. One stayed down, one lost its last flush unnoticed, and the third could
not prove its disk intact after a `chmod`. The group resumed without the write, although only one voter was unreachable.

**Cause.** A blocked voter counted as unavailable, so that [its uncommitted entries stop nobody](../../decisions/five-voters.md). Its report therefore set no limit.

| Option | Result |
|---|---|
| Let its report bind, and wait | Three intact voters look the same with and without the loss, so they would stop after two faults (`BlockedVoterSetsLimit`) |
| Let the blocked voter lead without counting itself | Not built. The library always counts the leader |
| Only restarted replicas copy its log | A restarted one that needs a snapshot cannot, and would refuse to vote for the others |
| Its report binds, and any replica without a leader copies its log | Chosen (`driver/log_copy.rs`) |

The recipient begins a new term, because a leader of the old one may rely on entries that the copy replaces.

**Cost.** Two new messages and a field in the probe, used only between nodes that have them. Each 256 KiB that is copied takes a tick and a term. A replica that is cut off from a working
leader, but reaches a blocked voter with a longer log, can cause an election. An uncommitted entry of a blocked voter is now committed, where it was discarded.

**Tests.** `the_commits_of_a_blocked_voter_outlive_an_undetected_loss_and_a_failure`, and `a_lagging_voter_votes_although_a_blocked_one_has_the_longest_log` for liveness.
The restart model has the copy, and finds the old rule unsafe (`BlockedVoterIsExempt`).
