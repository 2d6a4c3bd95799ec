# Three tests depended on timing or on their environment

**Found by** an independent check of the tests, and a run under `nohup`.

| Test | Cause | Fix |
|---|---|---|
| `a_dead_member_is_replaced_without_its_help` sometimes passed without testing that | Repair could copy from the member before it was stopped | The member stops before the uploads |
| The tests that use `start_with_live_pieces` could fail after a pause of one node | The mock counted the queries of repair as those of reclamation | It counts only queries with death cursors, which repair does not send |
| `test_holder_denies_copies_until_the_last_close` failed under `nohup` | The mount inherited an ignored SIGHUP | The test sends SIGUSR1 |

The failure of the second test had not occurred in 2,000 runs, and was not reproduced for this change.
