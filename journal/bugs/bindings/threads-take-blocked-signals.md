# The client's threads received the program's signals

**Found by.** An independent test of the bindings.

**Symptom.** SIGTERM killed a program that had blocked it after connecting.

**Cause.** The threads inherited the signal mask of their creation.

**Fix.** They start with all asynchronous signals blocked.

**Test.** `test_library_does_not_crash_its_host_program[BLOCKED_SIGNAL]`.

**Cost.** None in speed, availability or formats.
