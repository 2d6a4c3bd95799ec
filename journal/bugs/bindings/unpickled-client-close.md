# Closing an unpickled client broke all unpickled objects

**Found by.** An independent test of the bindings.

**Symptom.** Unpickled snapshots lost their pins, and later unpickled files could not write.

**Cause.** All unpickled objects shared one cached client.

**Fix.** Files still share one, which no program can reach. An unpickled client connects by itself.

**Cost.** One connection and two threads per unpickled client.

**Test.** `test_closing_an_unpickled_client_affects_no_other_object`.
