# A copy from a cached small file failed

**Found by.** An independent test of the mount and the namespace.

**Symptom.** With retention 0, `copy_file_range` from a read-only descriptor failed with `ESTALE` if the file was overwritten within 100 ms of the open.

**Cause.** An open that finds the whole version in memory defers its pin. Reads used that memory, but a copy fetched the version again.

**Fix.** A copy uses the cached content too.

**Test.** `test_cached_version_is_copied_after_it_has_expired`.

**Cost.** None. It saves the requests for the pin and the data.
