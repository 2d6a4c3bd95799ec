# K129: a failed disk counted as free space

**Found by** an independent test of the storage nodes.

**Symptom.** `status` showed 809 MiB free instead of 1, and `fsck` did not name the full node.

**Cause.** Only the capacity omitted failed disks.

**Fix.** The free space omits them too, and a put gets `NoSpace` instead of going to one.

**Test.** `a_failed_disk_has_no_free_space`.

**Cost.** None in speed, availability or formats.
