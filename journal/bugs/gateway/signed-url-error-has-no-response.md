# An error of a signed URL had no response

**Found by** an independent test of the fixes to the mount and the gateway.

**Symptom.** nginx took that for a failed gateway, and refused other users.

**Cause.** A regression of K88's fix: hyper discards its buffer when a body ends early.

**Fix.** The body yields once, so the response is flushed first.

**Tests.** `test_incomplete_error_has_its_status_and_body`.

**Cost.** None.
