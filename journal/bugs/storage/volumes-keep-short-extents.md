# Overwrites took more space than their test allowed

**Found by** `overwrites_reuse_space_without_moving_any_piece`. After an unrelated change, its only seed gave a peak of 1.663 bytes per live
byte, against a limit of 1.6. The test was then relaxed to bound the mean of 24 seeds, which a review rejected.

**Cause.** Data never reused a free extent below 32 KiB, and the limit had held only by the choice of the seed.

**Fix.** Extents are reused from 20 KiB. The test has its limit again, for each of 24 seeds.

| Shortest extent, 100 seeds | Peak ratio | Seeds over the limit | Disk operations |
|---|---|---|---|
| 32 KiB | 1.50 to 1.72 | 38 | 53,800 |
| 24 KiB | 1.41 to 1.64 | 1 | 54,900 |
| 20 KiB | 1.38 to 1.53 | 0 | 55,600 |
| 16 KiB | 1.33 to 1.48 | 0 | 56,800 |

**Wrong guess.** Reusing a volume when 15% instead of 25% of it has died still reached 1.62, and wrote 3% more bytes.

**Cost.** 3% more disk operations in this simulation. It was not measured on real disks, where [16 KiB](../../decisions/volumes.md) had cost 27%.
