# A node did not start with its configuration from a pipe

**Found by** an independent test of the fixes for hung disks, before their release.

**Cause.** `node run` read the file once to size its thread pool by the disks, and again to start.

**Fix.** It reads the file once.

**Test.** `a_node_reads_its_configuration_from_a_pipe`. The original script passes.

**Cost.** None.
