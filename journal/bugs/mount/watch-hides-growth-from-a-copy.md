# A copy by an unknown caller ended early

**Found by** an intermittent failure of `test_copy_of_an_unknown_caller_does_not_end_at_the_cached_size`. It needs `--allow-split-calls`.

Linux limits a `copy_file_range` to its cached size before the permission event. The mount refused the call if the file exceeded the cached size at the event,
but its own watch could raise that size in between. A loop that appends just when the watch is due got 2 wrong results in 154 copies on a loaded machine.

The mount now also refuses the first call within 1 s after the watch has raised the size, unless the process has asked for the attributes since. The loop then got 0 in 168.
A rule without the time limit would refuse the first plain read after every extension. An `fstat` of another thread can still raise the size in between.
