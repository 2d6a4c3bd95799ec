# A later write had an earlier `st_mtime`

**Found by** an independent test of the mount: `make` kept outdated targets. Another found that `: > FILE` left the time of an empty file alone.

**Cause.** A commit takes the group's replicated clock, which the leader advanced only if it was 100 ms old, so each group lagged differently.
`O_TRUNC` on an empty file made no request at all.

**Fix.** The leader logs the wall time before a command whenever the millisecond has changed. It uses the existing `AdvanceClock`, so it needs no upgrade.
`touch` rounds down to milliseconds too, and `O_TRUNC` on an existing empty file sets the time as `touch` does.

**Cost.** Up to one small log entry for each command, and about 1,000 per second and group at most. Its effect on throughput was not measured.
Times of different leaders still differ by their clocks' offset.

**Test.** `test_modification_time_lies_within_its_call`.
