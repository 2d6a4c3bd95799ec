# `put - PATH <&-` emptied the file

**Found by** an independent test of the operator's tools.

**Symptom.** The command exited with 0. `read PATH >&-` did too.

**Cause.** The Rust runtime opens `/dev/null` in place of a closed stream.

**Fix.** An initializer opens it earlier, in the unusable direction, so both commands fail with `EBADF`.

**Tests.** `closed_standard_streams_are_errors`.

**Cost.** Two `open` calls at each start.

**`put /dev/stdin PATH <&-`** still emptied the file, as a later test suspected: that link opens `/dev/null` again, for reading.
`put` now refuses a symbolic link to a standard input that is open only for writing. `put /dev/null PATH` still works, also under `nohup`.
The test is `put_refuses_a_link_to_a_closed_standard_input`.
