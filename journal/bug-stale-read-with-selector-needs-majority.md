# `read --allow-stale PATH@SELECTOR` needed a majority

**Found by** an independent test of the fixes to the clients.

**Cause.** A file whose own name matches takes precedence, and only a majority could report that name as absent.

**Fix.** From format version 3, any replica may report that absence, unless the client has seen such a file.

**Test.** `a_stale_open_with_a_selector_needs_no_majority`.

**Cost.** A stale read can take the name of a file that the replica lacks for a selector.
