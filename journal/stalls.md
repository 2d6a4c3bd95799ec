# Stalls when a node fails or returns

The targets at 20,000 writes/s are 100 ms for a storage node, 1 s for the log leader, and 200 ms for a
rolling restart. The first measurement on an idle machine (`piecelog-faults stall` at 0e6435f) missed five
of them. Figures are the longest write in milliseconds.

| Case | First | Final | Cause |
|---|---|---|---|
| Storage node slowed | 586 | 40 to 51 | The proxy |
| Storage node cut off | 534 | 63 | The proxy |
| Storage node killed | 186 | 76 | Its return |
| Rolling restart | 281, 301 | 168 | Each node's return |
| Leader slowed | 1,396 | 557 to 688 | The proxy, then a large entry |

## The proxy

The wrong guess was that queued third copies flood the cluster when a link heals. In fact the fault runner
scanned `/proc` to identify connections when a link fault began, and all links waited about 300 ms for it.
The hint was that a cut-off leader took 320 ms longer than a paused one. The scan now precedes the fault.

## The return of a node

The per-second series put the stall at the restart, not at the kill. All clients reconnected within 100 ms,
each with a P-384 handshake, while repair read 50,000 small pieces a second from the two working members.

On a busy machine, P-256 keys took the stall from 374 to 255 ms. Jittered reconnection delays and charging
8 KiB per repaired piece, which were not measured separately, then took a run without the proxy from 205 to
59 ms. The price is that repair of 4 KiB pieces is three times slower.

## A slow leader

Followers discard a leader's messages when their delay jumps (`raft-commit-path.md`), but accepted any
message above 16 KiB. Under load, the commands that accumulate form exactly such a message, which made the
new delay count as normal. Now a large message cannot start the discarding, and does not end it either.
Three alternating runs: 1,531, 1,289 and 599 ms before; 557, 662 and 688 ms after.

In one of the runs before the change, a slowed storage node gave 111 ms. The host withheld 20 CPU seconds
during that run, against about one in the others.

## Open: slowed and cut-off storage nodes

At 092b2e9, three runs on an idle machine gave 262, 33 and 106 ms for a slowed storage node, and 50, 330
and 144 ms for a cut-off one. Version 0.1.0 had 40 to 51 ms and 63 ms on another idle machine. On a busy
machine, the cut-off took 180 ms with 0.1.0, and 96, 350 and 358 ms with recent builds. This looks like a
regression, and its cause is unknown. Candidates are the upload window, which shrinks after one slow
upload, the executor, and repair, which now reads small pieces from the disk because they are written with
`O_DIRECT`. First find out whether the longest write falls at the fault or at the node's return.

The tail may also have regressed when the CPU is saturated. On three 8-core VMs, which this load overloads,
the longest write without a fault took 2.5 to 6.7 s, against 0.9 to 1.0 s with 0.1.0.
