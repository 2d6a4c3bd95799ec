# A write of the layer under a lock never completed beside another writer

**Found by** an independent test of the [fix for revoked locks](mpiio-revoked-lock.md).

**Symptom.** In atomic mode, a write of 2 MiB was uploaded again and again while another client rewrote six of its bytes.

**Cause.** Under locks, including the layer's own in atomic mode, the commit depended on a version from before the upload, and was repeated without a bound.

**Fix.** If that condition fails and the mount then confirms the locks, the other writer is no later holder of them. The next commit depends only on a lease from before the confirmation. Exempting the layer's own lock would have left jobs under `flock` starving.

**What remains.** If the locks end between that last confirmation and the commit, while the layer's own lease lasts, the commit can overwrite bytes of a later holder.

**Cost.** Such a write is uploaded twice.

**Tests.** `test_atomic_write_completes_beside_another_writer`.
