# `read --allow-stale PATH@SELECTOR` needed a majority

**Found by** an independent test of the fixes to the clients.

**Cause.** A file whose own name matches takes precedence, and only a majority could report that name as absent.

**Failed attempt.** Any replica was allowed to report that absence. A later test showed that a replica which had missed the creation of a file
named `/grid@1` then returned the bytes of `/grid`. That wrong answer is worse than the error, so the change was undone.

**Why no variant works.** A replica that is cut off has the same state whether or not the majority has since created `/grid@1`, so it must give
the same answer in both cases. Asking the majority first only narrows the wrong answer to outages. A fix needs a syntax that no name can have, or
must forbid such names, and both would change the interface.

**Still open.** `a_stale_open_with_a_selector_needs_no_majority` is expected to fail. The libraries can open the path, and pass the selector to the read.

**Cost.** None, because the change was undone.
