# "No pin was granted within the timeout" came before the timeout

**Found by.** The simulator, in the scenario `FullClusterGrowth`.

**Symptom.** A read failed with that message although most of its timeout remained.

**Cause.** An interruption had outlasted the lease and the retention of its results, so the outcome of the pin request was unknown.
The client reported every unknown outcome of a pin as a timeout.

**Fix.** A pin ends with its lease, so the client requests it again until the timeout.

**Test.** `a_pin_whose_lease_is_forgotten_is_requested_again_until_the_timeout`.

**Cost.** Such a pin takes up to its whole timeout, where it used to fail early.
