# A link to `NAME@SELECTOR` was absent outside the mount

**Found by** an independent test of the connectors.

**Symptom.** After `ln -s run7@step-1 /published`, fsspec and the gateway reported every file below it as missing.

**Cause.** Clients parsed selectors only in the path that they were given.

**Fix.** A lookup whose link has a missing name with a selector gives `InvalidArgument`, so that no operation and no older client reports absence. A client then fetches the path without links (`ExpandLinks`), and resolves that as usual. Asking after each `NotFound` instead would have doubled the requests for sparse Zarr arrays. `open`, `quota ls` and `trash policy` refuse a tagged entry instead of calling it absent, and `ls` and the gateway accept `FILE@SELECTOR`.

**Cost.** Two more requests for a path through such a link. One more for `stat`, `clone`, `restore` and `diff` of the CLI, and for fsspec's `ls` and `glob`. The gateway runs a request twice if it ends with 400.

**Tests.** `a_link_to_a_selector_is_read_but_not_changed_through`, `test_a_link_to_a_tag_is_listed_and_copied`, and the table in `test_all_clients_agree`.
