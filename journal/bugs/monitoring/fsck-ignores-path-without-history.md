# `fsck` ignored a path without a history

**Found by** an independent test of the operator's tools.

**Cause.** After `node recover`, it took the missing file for a concurrent removal.

**Fix.** It looks the path up again, and reports it if it still names that file.

**Test.** `fsck_names_a_path_whose_history_is_lost`.

**Cost.** One more lookup for each path whose file is missing. Not timed.
