# After a failed commit, an idle SQLite connection stops all changes of its process

**Found by** an independent test of the mount, which paused all nodes at each of 9 lock calls of SQLite, in 3 journal modes.

**Symptom.** An outage beyond `--timeout` fails a commit, and no lease expires. Afterwards, other databases of the process give `SQLITE_CANTOPEN`, and other files `ESTALE`, in 12 of the 27 cases.
The next statement or the close of the failed connection ends that. It is a regression of the fix in [mount-failed-release-unfences-sqlite.md](mount-failed-release-unfences-sqlite.md).

**Cause.** The unlock of the pending byte fails. SQLite keeps its shared range, considers itself the exclusive holder, and repeats the unlock only at its next statement. Until then, the mount fences the process.

**Open.** Each option that was considered replaces an error with a wrong result. Only the first was run.

| Option | Result |
|---|---|
| Undo the fence | On 3a4d841, which has none, no case affects another database, but 1 of 27 deletes the journal of another machine and leaves 38 of 40 rows with an uncommitted value. With the fence, none does |
| End the fence once a repetition of the unlock has succeeded | The same: SQLite does not learn of that repetition |
| Permit a change while no other owner locks the range | A writer can begin between that query and the removal of its journal |
| Lock the range again before the change | A program would continue as if it had never lost the range. A write to an unrelated file would also block every reader of the database on other machines |
| Fence only the files whose names begin with that of the locked file | It protects SQLite, but no program that has a separate lock file and continues after a failed downgrade |

**Cost.** Availability only. No code has changed.

**Test.** `test_idle_connection_after_a_failed_commit_stops_no_other_database` is expected to fail.
