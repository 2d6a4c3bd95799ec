# Readahead of a computing process blocked other users of the file

**Found by** an independent test of the mount: `fsync` waited until another process stopped computing.

**Cause.** The mount checks whether a page request on a writable descriptor comes from a splice, and waited up to 30 s for its thread to block.
After readahead, the thread never does. Meanwhile the pages stayed locked, and every update of the file waited for them.

**Fix.** A thread that uses three more ticks of CPU time awaits no response. A short timeout would instead misjudge a preempted caller on a busy machine.

**Cost.** Such a request still takes about 30 ms.

**Test.** `test_readahead_of_a_computing_process_delays_no_writer`.
