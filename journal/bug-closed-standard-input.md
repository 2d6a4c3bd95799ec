# `put - PATH <&-` emptied the file

**Found by** an independent test of the operator's tools.

**Symptom.** The command exited with 0. `read PATH >&-` did too.

**Cause.** The Rust runtime opens `/dev/null` in place of a closed stream.

**Fix.** An initializer opens it earlier, in the unusable direction, so both commands fail with `EBADF`.

**Tests.** `closed_standard_streams_are_errors`.

**Cost.** Two `open` calls at each start.
