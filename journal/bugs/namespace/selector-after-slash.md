# `DIRECTORY/@TAG` was absent

**Found by** an independent test of the Slurm guide.

**Symptom.** With `CYCLE=/cycle/`, `wait` ran until its timeout, and a requeued job failed.

**Cause.** An empty name before `@` was a selector only in the root directory.

**Fix.** It is one in every directory that has tags. Without that condition, a missing `@types/x` anywhere would give `VersionNotFound`, which fsspec does not report as absence.

**Cost.** In a directory with tags, a name such as `@step-1` cannot be created while it selects one, [except by a restore](restore-refuses-name-with-at-sign.md).

**Tests.** `a_selector_may_follow_a_slash_if_the_directory_has_tags`.
