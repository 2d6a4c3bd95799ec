# A change failed at once although its timeout had not passed

**Found by** seed 5 of the simulator's `quotas` episode, in which the root group keeps only 8 results: "the result of the request is no longer retained".

**Cause.** A change carries the number of results that its client knows, and is refused if later ones have been discarded. The client repeated it only if that number had come from its cache.
The leader also gave that refusal after the attempt had begun a creation or the removal of a tree, which the client took as proof that nothing was applied. By default, both need 100,000 changes during one call.

**Fix.** The client repeats a refused change with a new number up to ten times. An attempt that has begun is interrupted instead of refused, so its outcome is unknown. **Cost:** none.

**Test.** `a_quota_refuses_exactly_what_exceeds_it::seed_5`. The second part has no test of its own.
