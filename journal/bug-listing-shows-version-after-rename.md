# `ls --long` showed a version that the path never had

**Found by** the search for the mistake of `bug-stale-read-selects-version-after-rename.md`.

**Symptom.** A file is replaced after its directory was listed, and then written through a handle. `ls --long`, `ls --json` and the gateway's
directory listing showed that version and size under the old path. This was reproduced in a simulated cluster only.

**Cause.** The listing asked the log group for each listed file, and never confirmed its path.

**Fix.** Each file is described as `stat` does, which looks the path up again.

**Test.** `a_listing_shows_no_version_from_after_a_replacement` failed without the fix.

**Cost.** Up to two lookups for each listed file. It was not timed.
