# `read --allow-stale PATH@SELECTOR` needed a majority

**Found by** an independent test of the fixes to the clients.

**Cause.** A file whose own name matches takes precedence, and only a majority could report that name as absent.

**Fix.** From format version 3, any replica may report that absence, unless the client has seen such a file.

**Test.** `a_stale_open_with_a_selector_needs_no_majority`.

**Cost.** A stale read can take the name of a file that the replica lacks for a selector.
That is what the path meant before the file was created, like the former file of a replaced path.

**A regression,** which an independent test of this fix found: if the text before the `@` named a directory, one replica's absence reached the caller.
That needs a majority again (`a_minority_does_not_report_a_name_with_an_at_sign_as_absent`).
