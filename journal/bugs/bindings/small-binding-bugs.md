# Four small bugs of the Python package

An independent test of the connectors saw each once.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A writer that read or shrank its data exposed a 0600 file's content in a 0644 temporary file | A clone has the default mode | That clone has mode 0600 | `test_staged_copy_of_an_existing_file_is_private` |
| A scan that was retried after an error ended early | The stream ends after an error | The iterator repeats the error | `test_failed_scan_never_reports_its_end` |
| `close` as a forked child's first call did nothing | The child had no connection yet | The client remembers that it is closed | `test_close_is_the_first_call_of_a_forked_child` |
| After a rename of its directory, a writer's error blamed the lease | The message named one cause | It names both | None |

**Cost.** None in speed, availability or formats.
