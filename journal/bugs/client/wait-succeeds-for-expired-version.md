# A wait succeeds for an expired version (not a bug)

**Found by** an independent test, as a lead. The manual says that the selector of an expired version gives `VersionExpiredError`.

**Cause.** `find_reached_version` compares the number only with the latest version, which the protocol states as intended.

**Failed attempt.** The wait was changed to fail unless the version is retained. That broke two Python tests that wait for progress on a
file without retention, and they were rewritten to use `watch`. A review undid both: the manual promises the version or
`WaitTimeoutError`, and users' programs would have broken like those tests.

**Result.** The behavior is unchanged, and docs/concepts/versions.md now describes it.

**Test.** `wait_for_an_expired_version_returns_its_number`.

**Cost.** None, because nothing was changed.
