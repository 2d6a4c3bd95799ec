# A shared lock still moves a pin that is in use (open)

**Found by** an independent test of the fixes to the mount and the gateway.

**Symptom.** `sendfile` returned parts of two versions, and so did a parent whose child locked an inherited descriptor.

**Cause.** The fixes of K11 and K89 cover neither.

**Fix.** A child that has read the descriptor gets `ESTALE`. The rest was not tried.

**Tests.** `test_sendfile_never_spans_the_versions_of_a_lock` and one case of `test_lock_of_an_inherited_descriptor_keeps_the_version_of_the_parent` are expected to fail.

**Cost.** None.
