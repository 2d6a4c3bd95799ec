# An SQLite reader of attached databases saw half of a transaction

**Found by** an independent test of the mount, which paused it beyond the lease timeout.

**Symptom.** The reader read one database before the pause and the other after it. No call failed, and the balances added up to 200 instead of 100.

**Cause.** An expired shared lock failed only reads of its own file. Two-phase locking needs a moment at which all locks are held, but the mount granted the
second after the first had expired. Reading the code showed the same mistake within one call: a shared lock advanced its pinned versions after the grant,
so a delay between the two could pin the next holder's unfinished transaction.

**Fix.** After the grant of a new `fcntl` range, and after its pins have advanced, the mount confirms the leases of all `fcntl` locks of that owner. If one has ended, it releases the
new range and returns `ESTALE`. A check before the grant would leave a gap. Unlocks and conversions of held ranges are not checked, so SQLite can roll back and continue.
Reads of other files need no check: if all locks were valid at the last grant, each file that is still readable has its content of that moment.

The check selects locks by their owner, not by the process ID, so it tells processes outside the PID namespace apart. Each holder of OFD locks is an owner of its own, and `flock` is not covered.

**Cost.** One round trip for a new range if its owner has locks under several leases, or a pinned version of the file. That was not timed. Such a lock fails while the
log group of another is unavailable, and a process that never releases an expired lock gets no other.

**Test.** `test_sqlite_reads_no_attached_database_under_an_expired_lock`, `test_owner_of_an_expired_lock_gets_no_new_range` and
`test_shared_lock_fails_if_it_expires_before_it_pins_a_version`. `test_valid_lock_on_the_written_file_hides_no_expired_lock` took a lock that is now refused, so it uses an OFD lock.
