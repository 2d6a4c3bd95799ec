# The files of an ended directory tag look absent

**Symptom.** Once a tag had expired or was removed, `DIRECTORY@NAME/PATH` gave `ENOENT` on the mount, 404 in the gateway and `False` in fsspec's `exists`. Zarr returns fill values for such chunks.
So did a removed file whose tag ended between the lookup and the pin, or whose hold a recovery had lost.

**Cause.** The root group could not tell an ended name from one that never existed, and the `NotFound` of the log group passed through unchanged.

**Fix.** The root group keeps the last 16,384 ended names, and answers `VersionExpired` for a path that selects only such a name. Waits ignore them. A version that a tag lists
but its log group lacks also gives `VersionExpired`. A [set of paths](../../decisions/directory-tags.md#former-tags) has since replaced that list.

| Rejected option | Reason |
|---|---|
| `ESTALE` for every selector without a match | `mkdir user@host` would fail beside a directory `user`, and `Path.exists` would raise for the next step |
| The mount remembers the names that it has resolved | A Dask worker on another machine may look the name up for the first time after the expiry |

**Tests.** `the_name_of_an_ended_tag_gives_version_expired_and_can_be_waited_for`, `a_file_that_a_recovery_has_taken_from_a_tag_gives_version_expired`, and
`test_a_path_through_an_ended_tag_is_stale_and_not_absent`.
