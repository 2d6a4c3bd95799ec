# `get` changed the mode of the file that it replaced

**Found by** an independent test of the clients.

**Symptom.** 0664 became 0644.

**Cause.** The umask applied to the temporary file.

**Fix.** The mode is set explicitly.

**Tests.** `a_clone_keeps_the_name_and_a_download_keeps_the_mode`.

**Cost.** None.

## Two regressions of that fix

A review of the fix suspected both. As root, `get` over another user's setuid file left a setuid file of root, because it copied
the mode without the owner. And `get` failed on a file system that refuses `fchmod`.

It now copies only the nine access bits, and the owner and group. It ignores a refusal of any of these calls, since the temporary
file is created with a subset of those bits. The tests are `get_keeps_the_owner_and_clears_setuid_and_setgid` and
`get_replaces_a_file_although_fchmod_fails`, which replaces `fchmod` through `LD_PRELOAD`. No real file system of that kind was run.
