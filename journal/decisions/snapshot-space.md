# Preallocated snapshots

**Problem.** A snapshot that lacked space returned the log's spare files to the file system. Another program could take that space
first, and the group then stopped committing, or could not give a new member its state.

| Option | Result |
|---|---|
| Write the snapshot into a spare file of the log | Each group would keep a file of 8 MiB |
| One spare file for all groups | The replaced snapshot becomes the spare, and can be too small for the next group |
| `renameat2` with `RENAME_EXCHANGE` | Not every file system has it. Three renames and one more directory fsync do the same |
| **Two files for each group, each 1.25 times the snapshot plus 0.5 MiB** | Chosen. Snapshots take 2.5 times their size, and nine small groups take 9 MiB |

With two disks kept full, the test committed 80 further commands before, and now all 1,990.

Reusing a file needs two precautions. A damaged file is deleted, because it may have a bad sector. A frame that is read for a
follower counts only if the file is still the snapshot afterwards.

**Limit.** A state that outgrows its files while another program takes every freed byte still stops the replica. Refusing
commands before that point would stop it no later, and would also refuse the removals that shrink the state.
