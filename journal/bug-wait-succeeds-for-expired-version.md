# A wait succeeded for an expired version

**Found by** an independent test, as a lead. The manual says that such a selector gives `VersionExpiredError`.

**Cause.** `find_reached_version` compared the number only with the latest version, which a comment in the protocol stated as intended.

**Fix.** It fails unless the version is retained.

**Test.** `wait_for_an_expired_version_fails` fails without the fix.

**Cost.** A program that waits for progress on a file without retention must use `watch` with a minimum version. Two Python tests did so
with `wait_for_version`, and now use `watch`.
