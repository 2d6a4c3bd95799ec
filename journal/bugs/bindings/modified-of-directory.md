# fsspec's `modified` failed for a directory

**Found by.** An independent test of the bindings.

**Symptom.** It raised `IsADirectoryError`, unlike other file systems.

**Cause.** The package had no access to a directory's time.

**Fix.** It returns the time at which the directory's names last changed.

**Test.** `test_directory_has_a_modification_time`.

**Cost.** The call asks the root group for the time. Not timed.
