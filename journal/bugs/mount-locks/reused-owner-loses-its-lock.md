# The release of a closed descriptor ends the next lock

**Found by** an independent test of the mount's caches. With `--write-back`, two processes that each opened a lock file, took `flock` and closed it lost 15 of 600 increments.

**Cause.** Linux sends `RELEASE` after `close` has returned, and gives the next open the same lock owner, which is the address of its `struct file`. The new request found the old holder and succeeded.
The release, which first commits the buffers under the lock, then unlocked it. OFD locks had the same fault, and so had `fcntl` locks after a `flush` that an exiting process abandons.

**Fix.** A close registers its holders under the lock of the table, before its first wait, and a request of the same owner waits for that. If `RELEASE` has not arrived, because readahead delays it, the request releases the old locks itself.

Making the handle a part of the holder's identity was rejected. The new holder would conflict with the old one until the buffers are committed, so `LOCK_NB` after a close would fail on a busy machine.

**Cost.** A lock that follows such a close waits for its release. An `fcntl` request through another descriptor than the last one inspects the caller once more.

**Test.** `test_release_of_a_closed_descriptor_spares_the_next_lock`.
