# The log's reserve on a full disk

In 17 of 20,233 seeds, `evacuation-to-full-disks` left a Raft group without a leader. A snapshot that lacks space
returns the log's spare files to the file system. If another writer takes that space first, the log can be neither
truncated nor extended until space is freed.

| Change | Effect |
|---|---|
| A node with a full disk refuses to become a voter | 16 of the 17 seeds pass, but any change also alters their schedules. Coded seed 110862 still fails. |
| The margin that puts leave is at least three files | Seed 110862 passes. In 120 other seeds, a log runs out of space in 1 instead of 3. |
| A snapshot is repeated at once after the spare files are released, not after 500 ms | A log runs out of space in none of the 120. |

The first guess was that the new groups outgrew the reserve, but their snapshots had 13 KB of its 128 KiB. The second was
that repair took the space. A log of the admitted puts showed images, which may take one volume of the margin. The
margin was a tenth of the file system's current size, while a volume is at most 1/32 of its size at the start. The simulator
fills a disk by shrinking it, so images could take the last byte. On a file system of constant size, the margin is unchanged.

Another program that keeps writing can still take the released space. Writing snapshots into the spare files would
prevent that, and was not tried.
