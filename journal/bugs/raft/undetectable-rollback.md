# A rollback that no survivor can detect, and the wait that limits it (open)

**Found by** the design review of the restart rules (../../decisions/restart-rules.md).

**Symptoms.**

- K4: b's disk loses acknowledged writes below the file system, c never had them, and a is unreachable. If the disk falls
  back to about the time at which c lost contact, b and c resume without the writes.
- K25: if b's disk is intact, but has advanced by more than two generations since c lost contact, b and c wait for a.

**Why no fix exists within the promises.** Compare two histories. In the first, all three nodes lose power at time T, and
b and c return. In the second, c loses power at T, a and b commit more, b's disk falls back to its state at T, and b and c
return. Every bit on b and c is the same in both, and a is silent in both. The first must resume, and the second must wait.
Telling them apart needs state outside the two disks, such as a hardware counter, or a fourth machine in each commit that c misses.

K25 is the same pair with a later T for b: an intact disk equals a volume snapshot that was taken during c's absence. Resuming
there would widen K4 from a snapshot of about two seconds to any snapshot of the whole absence, so the group keeps waiting.

**Attempt.** With `may_waive_recovery` disabled, the K4 test finds no leader, as it should. But
`a_bare_majority_resumes_after_repeated_power_losses` fails, and with one node down, any restart of a second would stop the
group until an operator declares the first lost. That declaration accepts the same loss. The change was not kept.

**What was narrowed.** The watermark (shortened-log-passes-as-intact.md) detects lost or corrupt batches unless it falls
back together with them, or they are from the last 100 ms or so.

**Tests,** both expected to fail: `a_disk_that_ignored_its_last_flushes_waits_for_the_third_member` and
`two_members_that_had_no_contact_resume_after_a_power_loss`.

**Cost.** The wait of K25 is the cost of limiting K4.
