# A failed `to_csv` of a URL published a prefix

**Found by** an independent test of the clients. b3dce38 has the bug too.

**Symptom.** After a `UnicodeEncodeError` or a `KeyboardInterrupt` in `to_csv("piecelog://...")`, a truncated CSV was the latest version.

**Cause.** pandas opens the URL itself, and its `IOHandles.__exit__` calls `close` without passing the exception on.

**Fix.** `is_closed_by_failed_block` recognizes that frame, if it has an exception.

**Test.** `test_pandas_publishes_a_url_only_if_it_succeeds`, with and without compression.

**Cost.** The fix depends on a private name in pandas, which the test checks. A `close` in a `finally` clause still commits, since it cannot be told
from an intended one. pandas' other writers were not tested.
