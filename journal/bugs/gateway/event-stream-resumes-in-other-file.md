# A resumed event stream omitted a new file's versions

**Found by** an independent test of the gateway. After a rename over the path during a reconnection, the stream was silent until the new file had passed the old version.

**Cause.** The event ID was the bare version, and was applied to whichever file had the path.

**Fix.** The ID names the file and cluster. With the ID of another file, the stream begins with the current version. A bare number is still accepted, and a malformed ID gets 400.

**Test.** `test_event_id_applies_only_to_its_file` fails without the fix, and the original script passes.

**Cost.** A program that took the version from the ID must take it from the data.
