# One decoder rebuilt a whole batch while four were idle

**Found by** `groups_that_have_lost_two_members_are_rebuilt_first`, whose duration varied between 91 and 179 s with the seed. Its limit had been raised from 120 s to about 170 s.

**Wrong guesses.** Nodes that share most of their groups: the 12 nodes of the test join at once, and the two lost ones shared one to four of six. A fallback to local decoding:
the slowest seed had none.

**Cause.** A decoder that answered `Overloaded` once left the batch of up to 256 pieces. At the start of a rebuild most decoders do, because more urgent groups go first.
In one trace, one member then decoded 94 of 103 pieces, the last 40 while the others were idle. Urgent groups were slowed in the same way.

**Fix.** An overloaded decoder is asked again as long as the queue has other pieces. The last pieces still go to the others.

| Virtual seconds, seeds 1 to 10 | Groups with two lost members | All groups |
|---|---|---|
| Before | 29 to 107, mean 66 | 94 to 173, mean 126 |
| After | 28 to 70, mean 45 | 83 to 143, mean 105 |

Shortening the penalty of a failed decoder from 60 to 10 s gained nothing more.

Five of 34 seeds still exceeded 120 s, and the test's limit was raised to about 150 s.

## A verification held the repair rate for 16 s

**Wrong guess.** The penalty kept a decoder out of a whole batch. Such a decoder now joins once it has answered a request without pieces, which delays no piece.
By itself, that left 89 to 115 s in ten seeds, and two more above 120 s.

**Cause.** A log of the requests showed idle decoders that answered after 16 to 19 s. Once a group with two lost members was rebuilt, the root leader verified it.
A verification has the lowest urgency, but then took the throttle for its whole batch: 2 MiB at 128 KiB/s. At the default rate, that is 10 ms.

**Fix.** A batch consumes the rate in steps of 100 ms, and more urgent work goes first after each. With both changes, 16 seeds take 69 to 84 s; the fetched bytes alone need about 63 s.

**Test.** The limit is 120 s again.
