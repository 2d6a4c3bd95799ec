# A shared lock left older descriptors stale

**Found by** an independent test of the fixes to the mount and the gateway.

**Symptom.** Reads under the lock returned old data.

**Cause.** A regression of K86's fix: the lock advanced only pins with its inode number.

**Fix.** It advances all of the process's pins of the file that select no version.

**Tests.** `test_shared_lock_of_a_new_descriptor_advances_an_older_mapping`.

**Cost.** None.
