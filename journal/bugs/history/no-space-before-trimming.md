# Writes got `NoSpace` while a third of each disk was dead space

**Found by** running `writes_resume_on_disks_that_overwrites_have_filled` on other seeds, of which 3 in 60 failed. After 75 MiB and
another 3.9 MB, disks of 128 MiB refused writes, and one reported 40 MB as free.

**Cause.** A preallocated volume of 4 MiB holds three pieces of 1 MiB. The rest is trimmed in the background, and admission counts only
the space that is free already. A burst used that up first.

**Fix.** While trimming can free enough, a put gets `Overloaded`, which clients retry.

**Tests.** `a_burst_gets_no_space_only_after_the_dead_space_is_trimmed` fails without the fix. The first test passes on seeds 1 to 100.
`a_failed_disk_has_no_free_space` had relied on the early error. It now repeats a put once after `Overloaded`, and still requires `NoSpace`.

**Cost.** A write to a disk that is really full fails only after the trimming.
