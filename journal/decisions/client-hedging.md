# Hedging and replica choice in the client

## Problem

A paused storage node gives no error, yet may cost a read at most 100 ms. After a barrier every node
is slow, and repeating requests would double the load.

## Decisions

- **A hedge that wins is refunded.** With a plain 5% budget, a client that reads once a second earns
  one hedge in 20 s, but meets a paused node again every 5 s. Under general overload the original
  has a head start and wins, so the budget still runs out when it should.
- **A retried upload keeps its piece ID within a group.** With a new ID per attempt, a 60 s outage of
  two members would leave about 80 orphans per write on the third.
- **A snapshot caches the extents of a block on its second small read**, which removes the round trip
  to the log. Caching on the first read would resolve a whole fragmented block for every scattered
  4 KiB read. Its gain was not measured separately.

## A failure

The first version avoided a node for 5 s as soon as one fetch was late, and otherwise chose replicas
at random. Reading 256 MiB then took anything from 148 to 467 ms. Allocation was the first suspect,
but raising glibc's trim and mmap thresholds left the spread (150-301 ms against 182-417 ms). The
slow runs had about the rate of one connection, which pointed to two of three nodes being avoided.

Now a node is avoided only after it loses against a hedge, any timely response clears that, and a
fetch goes to the holder with the fewest pending bytes. The three changes were measured together, in
four alternating rounds on a shared machine:

| Milliseconds per 256 MiB | Before | After |
|---|---|---|
| Asynchronous client | 151-233 | 148-209 |
| Blocking client | 179-436 | 156-260 |
