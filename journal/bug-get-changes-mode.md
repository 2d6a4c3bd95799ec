# `get` changed the mode of the file that it replaced

**Found by** an independent test of the clients.

**Symptom.** 0664 became 0644.

**Cause.** The umask applied to the temporary file.

**Fix.** The mode is set explicitly.

**Tests.** `a_clone_keeps_the_name_and_a_download_keeps_the_mode`.

**Cost.** None.
