# `ls --long` can show a version that the path never had (open)

**Found by** the search for the mistake of `../client/stale-read-selects-version-after-rename.md`.

**Symptom.** A file is replaced after its directory was listed, and then written through a handle. `ls --long`, `ls --json` and the gateway's
directory listing show that version and size under the old path. This was reproduced in a simulated cluster only.

**Cause.** The listing asks the log group for each listed file, and never confirms its path.

**Failed fix.** b11f318 looked each path up again, as `stat` does. An independent test showed a worse bug: while the directory was renamed,
15 of 20 listings omitted files or mixed two directories. It was undone. Listing again until no file has changed would never end in a busy directory.

**Tests.** `a_listing_shows_no_version_from_after_a_replacement` is expected to fail. `a_listing_omits_no_file_of_a_renamed_directory` guards against the failed fix.

**Cost.** None.
