# A write through a mapping is never copied

Found by an independent test of backups.

**Symptom.** All later runs kept the bytes from before the write.

**Cause.** Linux sets the change time only at the first write to a clean page.

**Fix.** The pass calls `fdatasync` before it reads a file, which write-protects its pages, and `SEEK_DATA`, which waits for a running `write`. That is one flush per copied file.
It stays open on tmpfs, which protects no page. Only reading all files in each scan would find such a write.

**Test.** `test_write_through_a_mapping_is_copied`, which is expected to fail on tmpfs.
