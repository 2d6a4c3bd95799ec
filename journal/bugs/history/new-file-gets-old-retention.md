# A file created just after a change of the settings got the old retention

**Found by** an independent test of the core, on five nodes right after the root leader was killed. Some new files kept a window of 2 s
instead of 72 h, and lost their versions.

**Cause.** The log leader took the policy from its cached cluster map, which a node without a root replica receives with a delay.

**Fix.** From format version 3, the root leader sends the policy of its own state with each creation and clone.

**Test.** `new_file_takes_the_retention_that_was_set_just_before`.

**Cost.** A new request type. Before `piecelog upgrade`, the delay remains.
