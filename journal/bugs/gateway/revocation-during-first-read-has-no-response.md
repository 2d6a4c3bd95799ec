# A revocation during a download's first read left no response

**Found by** repeating `test_netcdf3_reader_gets_no_error_body_as_values`, which failed in 4 of 50 runs on a busy machine.

**Symptom.** The gateway closed the connection instead of answering 401.

**Cause.** It checked the token for the first chunk inside the body. hyper discards the headers of a body that fails at once.

**Fix.** That check now precedes the status.

**Test.** The same test then passed 100 of 100 runs. No test forces the race.

**Cost.** None.
