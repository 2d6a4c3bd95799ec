# The open that created a file truncated it afterwards

**Found by** an independent test of the connectors: workers that appended as soon as a path existed lost 200 of 320 acknowledged appends.

**Cause.** `create` applied `O_TRUNC` after the creation, and could not tell whether it had created the file.

**Fix.** It creates exclusively, and truncates only a file that already existed.

**Cost.** A creator that loses a race makes one more lookup.

**Test.** `test_creating_open_truncates_no_write_that_follows_the_creation`.
