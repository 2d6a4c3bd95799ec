# The removal of a deep tree stopped the root group for minutes

**Found by** an independent test of the limits, with a chain of 1,500 directories.

**Cause.** For each leaf, a step built and resolved the path of every ancestor, to check it for tags. With 256 leaves, one command took time cubic in the depth, on every replica and again at each restart.

**Fix.** A step checks each ancestor once, by its parent and name, which gives the same results at every feature level. From level 5, a step also ends once its leaves have 4,096 ancestors together.

**Cost.** Below a depth of 16, none. Deeper trees need more log entries: one for 3 leaves at a depth of 1,500.

**Test.** `a_step_removes_fewer_entries_the_deeper_they_are`.
