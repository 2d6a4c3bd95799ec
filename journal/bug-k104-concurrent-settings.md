# K104: one `settings` command undid another

**Found by** an independent test of the operator's tools.

**Symptom.** Two commands for different keys both succeeded, and one key had its old value.

**Cause.** Each sent all settings without a condition.

**Fix.** `ReplaceClusterSettings` is a compare-and-swap, which the command repeats. The root leader compares under a lock and logs the old command in the same term, so no format changes.

**Tests.** `concurrent_changes_of_different_settings_both_take_effect`.

**Cost.** The new command needs a root leader of this release.
