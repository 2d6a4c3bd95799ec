# One hung disk stopped its whole node

**Found by** an independent test of the core. The search for the same mistake found causes 2 to 4.

**Symptom.** While the block device of its second ext4 disk hung, a node answered nothing, not even `/metrics`.

| | Cause | Fix | Test |
|---|---|---|---|
| 1 | `mmap` updated the access time, and waited for the journal while it locked the address space. Cached reads and `sendfile` update it on runtime threads too | `O_NOATIME` on every file | `mapping_and_reading_a_file_keep_its_access_time` |
| 2 | io_uring starts a write on the submitting thread, where ext4 updates the modification time. On a loop device with a frozen backing file, a runtime thread hung in `io_uring_enter`, and `/metrics` did not answer | `IOSQE_ASYNC` | `the_submitting_thread_does_not_perform_a_direct_write` |
| 3 | The reads of two hung disks took 64 of 56 blocking threads | 56 threads for each disk | `the_reads_of_two_hung_disks_leave_threads_for_a_third` |
| 4 | Each `open` that hung kept a blocking thread after its timeout | 8 threads for each directory | `opens_that_hang_leave_threads_for_another_directory` |

Causes 3 and 4 were shown only by their tests. `fsfreeze` of the disk itself does not show cause 1, because the kernel then skips access times.

**Not changed.** `O_NOATIME` needs the file's owner or `CAP_FOWNER`. A node creates its files, so it lacks that only after a change of its user.
Runtime threads still call `close` and `statx`, and `sendfile` reads a page that was evicted after its check. None of these was seen to block.

**Cost.** Each direct write wakes a kernel thread. That was not measured, because the machine was busy. A node with several busy disks can
have more blocking threads, at about 1 MB each.
