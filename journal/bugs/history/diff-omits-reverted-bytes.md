# A diff omitted bytes that were written and were zero again

**Found by** an independent test, as a lead without a script. It takes two versions that only pins or tags retain, and between them a write
to a hole that a restore or truncation removes again.

**Cause.** Pruning records such zeros as pruned writes, but a diff read that record only if the newer version had an image or was not below
the oldest contiguous version. Conditional writes compare with the latest version, and were not affected.

**Fix.** A diff always reads the record. That changes no replicated state.

**Tests.** `diff_of_held_versions_has_the_bytes_that_are_zero_again`. The property tests required only the bytes that differ; they now
require all written bytes. Both fail without the fix.

**Cost.** For writes pruned below feature level 3, such a diff may include later truncations; see [false conflicts](false-conflicts.md).
