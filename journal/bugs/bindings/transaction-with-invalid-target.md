# A transaction with a tagged or dangling target committed in part

**Found by** an independent test of the connectors.

**Symptom.** The error came at the end of the block, after earlier files were published.

**Cause.** Each `NotFoundError` of `open` counted as a path that can be created.

**Fix.** `open` refuses an entry of a directory tag with `InvalidArgument`, and a writer refuses a dangling link. A copy in a transaction opens and discards a writer, so both have the same checks.

**Cost.** One lookup for each new path, and a temporary file for each copy to a new path in a transaction.

**Tests.** `test_a_transaction_with_an_invalid_target_publishes_nothing`.
