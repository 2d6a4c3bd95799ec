# Writes did not resume on disks that history had filled (documented retention)

**Found by** a rerun of the stress script that had led to [the release of dead chunks](../../decisions/dead-chunks.md), at a quarter of its size: a file of 300 MiB on three
disks of 512 MiB. After 171 MiB of random overwrites, writes got `NoSpace` for over 180 s, although the retention window is 60 s. b3dce38 does the same.

**Cause.** Not compaction, whose backlog was 0. A version also stays for 24 hours while less than the history size, by default 256 MiB, has been written since.
All 171 MiB were within that, `status` listed them as history, and low space never expires a version early. The script assumes that only the window retains versions,
which holds only if more than the history size fits on the disks.

Measured with real processes, once each. The machine was overloaded, so the writer reached only about 1 MiB/s and the times mean little:

| History size | Result |
|---|---|
| 256 MiB | Full after 171 MiB. The pieces stayed at 471 MiB for 195 s |
| 256 MiB, lowered to 16 MiB after 91 s on full disks | Writes resumed. The next 200 MiB got no `NoSpace`, and the pieces fell from 471 to 360 MiB |
| 16 MiB from the start | 600 MiB of overwrites got no `NoSpace`, and the pieces stayed at 395 to 399 MiB |

The expiry after 24 hours was not awaited on real processes.

**Fix.** None in the code: expiring these versions would break the promise that they stay readable. The sizing rules in `docs/operations/sizing.md` and
`docs/operations/disk-space.md` had omitted the history size, and now include it.

**Tests.** `history_size_retains_versions_for_a_day` and `writes_resume_on_disks_that_overwrites_have_filled`, both unchanged.

**Cost.** Each overwritten file can keep 256 MiB for a day, unless an operator lowers its history size.
