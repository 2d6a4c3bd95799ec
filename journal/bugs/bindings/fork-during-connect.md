# A child that was forked during a connect hung in fsspec

**Found by.** An independent test of the bindings.

**Symptom.** The child's first call never returned.

**Cause.** In Python 3.11, `cached_property` holds one lock for all instances, which the child inherited.

**Fix.** The package uses plain properties.

**Test.** `test_child_that_is_forked_during_a_connect_can_connect`.

**Cost.** None in speed, availability or formats.
