# Clones that waited for a quota blocked all creations of their log group

**Found by** a review of the design, and an independent test at the limits. While one log group had no majority, 64 clones into a quota stopped every creation in a healthy group.

**Cause.** The root leader ran the 64 lowest intents of each group, and repeated those that failed. Even a quota without a limit of bytes needed a grant from all groups.

**Fix.** An intent that has failed an attempt moves to a second set of 64, which serves the oldest failure first. That also covers restorations, and removals that wait for a cache.
A grant without a limit of bytes needs no other group.

**Cost.** An unavailable group has up to 128 running calls. A creation can wait for the first attempt, 3 s, of each 64 intents before it. Beyond 1,024 failing intents in one group, the rest block again.

**Test.** `an_unavailable_log_group_delays_only_the_growths_that_need_its_allowance`.
