# `fsck` timed out on slow disks

**Found by** an independent test of the fixes to storage.

**Symptom.** At 150 reads per second, it reported intact files as damaged.

**Cause.** A regression of K70's fix: reading the device exceeded the 10 s of a request.

**Fix.** A verification has the command's timeout while its node answers probes.

**Tests.** `fsck_waits_for_slow_disks`. It first drew latencies of up to 15 s, and passed only while its seed made no disk count as failed, which takes 10 s.
Further requests of `fsck` changed that. Each read now takes 4 s, and the test also requires that the check lasts over 15 s and verifies all copies.

**Open.** An independent review objected that this fault is milder. With the original one, `fsck` does not wait for a disk that counts as failed, and reports its copies as
unverified. That also happens with latencies of up to 9 s, at which a disk still counted as failed. `fsck_waits_for_disks_whose_operations_take_up_to_9_s` and
`fsck_waits_for_disks_whose_operations_take_up_to_15_s` run it ten times, and are expected to fail. `fsck_reports_no_damage_on_disks_whose_operations_take_up_to_15_s` passes.

**Cost.** A node that stops answering is given up after 11 s instead of 10.
