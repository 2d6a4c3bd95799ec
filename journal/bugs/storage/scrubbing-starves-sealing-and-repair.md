# Scrubbing starved sealing and repair

**Found by** an independent run of the full load, in which sealing did 3% of a write-once load, and the repair of 8 GB fell from 72 to 2 MB/s.

**Cause.** All background work of a disk took turns in one queue. The scrubber has one task per storage group, so the background writer got one turn in up to 49. Each turn also reset the count of
uploaded bytes that sizes the next step. Besides, a share of a third of the uploaded bytes cannot seal data that is written once. Without disk latency, no step overlaps an upload, so no test showed it.

**Fix.** Scrubbing has its own queue, and leaves that count alone. Other background work gets as much time and as many bytes as the uploads. The finder proposed and measured both changes: the separate
queue alone raised sealing from 5 to 68% of the uploaded bytes, and the larger share to 93%.

On six real nodes with 2 to 3 ms of added latency, in single runs on an overloaded machine, sealing wrote 74% of the uploaded bytes in its worst 15 s (11 to 15% before), and the repair of 540 MB took 12 s.

**Cost.** While a backlog exists, uploads get half of a saturated disk instead of three quarters, and scrubbing can take up to a quarter of the time in addition. The effect on the latency of writes is not measured.

**Test.** `sealing_and_repair_keep_up_with_uploads_while_all_groups_are_scrubbed`, on a simulated disk with latency. It measured 0.01 bytes per uploaded byte before the fix.
