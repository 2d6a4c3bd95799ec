# K104: one `settings` command undid another

**Found by** an independent test of the operator's tools.

**Symptom.** Two commands for different keys both succeeded, and one key had its old value.

**Cause.** Each sent all settings without a condition.

**Fix.** The command reads the settings after the leader's revision, and repeats both if another change came first ([delayed changes](delayed-admin-change.md)).

**Tests.** `concurrent_changes_of_different_settings_both_take_effect`.

**Cost.** The command needs a root leader of this release.

**First attempt.** A compare-and-swap of the settings' values passed the original script, but a delayed duplicate would match again once the values returned.
