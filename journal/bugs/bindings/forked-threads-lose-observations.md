# A forked child whose first calls were concurrent lost its observations

**Found by** an independent test of stale opens. It was a regression of e7c7f98, which the previous release does not have.

**Symptom.** Without a majority, every stale open and read of the child failed with `Unavailable`, in 9 of 10 children with eight threads.

**Cause.** Each racing thread copies the inherited observations. One that found the lock taken by its sibling took it for a lock that was held at the fork,
and started without any.

**Fix.** The child polls the lock for 1 s before it concludes that.

**Test.** `test_concurrent_first_calls_of_a_forked_child_keep_its_memory` fails without the fix.

**Cost.** If the lock really was held at the fork, the child's first call takes 1 s longer.
