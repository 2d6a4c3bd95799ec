# `wait DIRECTORY@TAG` noticed a new directory only after its poll

**Found by** an independent test of directory tags and restricted tokens.

**Symptom.** After a rename or a repointed link, it returned up to 30 s late. It could also fail with `VersionExpired` while the path was missing.

**Cause.** The root leader repeated the lookup only when a tag was added. The client took a former tag for a final error.

**Fix.** The leader compares the directory every 500 ms, and the client keeps waiting.

**Cost.** One local resolution every 500 ms for each waiter, without a quorum check.

**Tests.** `a_wait_follows_the_directory_that_takes_its_path`.
