# An SQLite writer whose lock had expired damaged the next writer's journal

**Found by** an independent test with a mount that was paused beyond the lease timeout. 368 of 800 rows kept the value of a transaction that was rolled back.

**Cause.** An expired lock fenced only its own file. The journal has no lock, so the former holder still wrote, truncated and removed it.

**Fix.** Before a process with an exclusive `fcntl` lock changes another file or a name, the mount confirms the lease of that lock. A write or truncation is first
bound to the lease in its own log group, so that a pause after the confirmation ends it too. `O_APPEND` is exempt: it overwrites nothing, and logs use it.
`mkdir`, `rmdir` and changes of attributes lacked the check at first, as an independent test found by reading the code.

**Cost.** One round trip for each such change, which was not timed. The process also cannot write unrelated files until it unlocks, or while the log group of the locked file is
unavailable. The kernel gives all processes outside the PID namespace the ID 0, so they are fenced together rather than not at all.
Only a write names a lock owner, and not that of an OFD lock, so they cannot be told apart. `test_expired_lock_outside_the_pid_namespace_stops_no_other_process` is expected to fail.

**Pauses.** The mount suspends a creation, removal or rename one lease timeout after the confirmation, and confirms again.
It first failed the call at that point, and an independent test got `EIO` under a valid lock after an outage (`test_rename_under_a_valid_lock_survives_a_long_outage`).
That fix returned `ESTALE` if the second confirmation failed, so the kernel repeated an applied rename, and reported `ENOENT`. It is now `EIO`
(`test_applied_rename_under_an_expired_lock_fails_only_with_eio`).

**Delayed requests.** A rename or unlink that the network delayed for a lease timeout still took effect. From format version 3 it carries the leases of its locks,
and the root leader renews them in their log groups just before it logs the change. If one has ended, the request gets its stored result or `Fenced`.
That costs one more round trip, from the root leader. No stored format changes. A deadline on the root leader's clock was
rejected, because it would not survive a failover. A delayed creation is not checked, because it replaces nothing.

**Delayed commits.** A commit was checked only against the lease in its own log group. If the network delayed it, and the mount renewed that lease but not that of
the lock, it overwrote the next holder's data. From format version 3, `CommitUnderLeases` carries the other leases, and the leader renews them just before it logs the commit.
If one has ended, it logs the existing `DeclineInline` instead, which returns the result of an earlier attempt or excludes any later one. No stored format changes.
A commit under the lease of its only lock is sent as before. Any other costs one more round trip, from the leader, which was not timed. A declined small write is
uploaded once before it fails, because a congested log declines in the same way.

Two designs without a new request were rejected. Letting the mount end the commit's lease needs a message, which the same network can delay. Renewing that lease only after
the lock's does not make it end first, since each group has its own clock, and a failover or the delayed commit itself extends it.

**Remains.** Below format version 3, leaders confirm nothing (`a_commit_needs_its_required_leases_at_format_version_2` is expected to fail). A leader relies on its
renewal for one lease timeout, so a change that stalls for that long inside the leader, without a failover, can still follow the lock's end. No test has shown that.

`flock` fences only its own file:
every HDF5 writer holds one, and would lose all of its other output.

**Test.** `test_process_with_an_expired_lock_changes_no_other_file` and `change_continues_after_a_pause_only_if_its_locks_are_valid`.
`test_delayed_change_under_an_expired_lock_has_no_effect` delays the request in a proxy, and fails without the root leader's check. `cluster/delayed_changes.rs`
also covers a shorter delay and a lost response.
`test_delayed_commit_under_an_expired_lock_has_no_effect` does the same for small, large and batched writes, a truncation and `posix_fallocate`.
