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

## Slowed and cut-off storage nodes, again

At 092b2e9, three runs gave 262, 33 and 106 ms for a slowed storage node, and 50, 330 and 144 ms for a
cut-off one. We suspected the upload window, the executor, and repair reading directly written pieces. A
temporary trace of every step above 15 ms, in clients, nodes and the proxy, showed three other causes, all
of which 0.1.0 has too. Unless stated, runs used 20 cores of a busy machine.

- **At the fault: the proxy.** Each connection looked up its process under one asynchronous mutex, which
  the scan for a new connection also held. Links without a fault stalled for up to 124 ms.
- **At the return: queued third copies,** the guess that we had rejected above. After 3 s they were 240 MB.
  The node received them on 7 to 8 cores, a third to two thirds of that in page faults, and delayed all
  processes of the machine. A client now leaves the copies for a silent member to repair. A keepalive tells
  silence from a long poll or a slow disk. The timeout grows with the hedge delay, so that a saturated
  network does not count as silence.
- **Once per cluster,** both working members blocked for 34 to 49 ms at the same time. That fits the
  doubling of their queue of recent pieces at 262,144 entries, and did not recur with a chunked queue.

| | Slowed | Cut off |
|---|---|---|
| Before | 138, 131 | 104, 101, 80 |
| The proxy fixed | 43 | 171, 136, 103 |
| All three fixed | 51 | 40, 45, 49 |
| The same on another VM | 64, 50, 51 | 60, 43, 57 |
| 0.1.0, alternating with those | | 76, 572, 58 |

That VM's CPUs waited 210 to 273 s for the host in each whole run of 90 s. Its cases without a fault, which
come first, took 139, 579 and 318 ms (0.1.0: 42, 226 and 79). Right after the worst of them, a killed storage
node gave 1,753 ms and a paused one 102 ms; the other two runs had at most 84 ms. We blame the host, but have
no trace of those runs, nor of the 109 ms in `journal/measurements/earlier-performance.md`.

## A saturated CPU

On three overloaded 8-core VMs, the longest write without a fault took 2.5 to 6.7 s, against 0.9 to 1.0 s
with 0.1.0. We suspected starvation, and found none. An open loop just above capacity turns a few percent of
throughput into seconds of backlog. We did not repeat the measurement on separate VMs.

Three nodes on two cores took `bench forecast --clients 256 --files 1 --file-size 64MiB --write-size 4KiB
--scan-rate 100MB --rate 32000 --warmup 2s --duration 8s` on tmpfs. Consecutive runs of one build differed by
25%, so four clusters ran at the same time, and their cores rotated. Figures are means of four runs, or eight
in series 4. They compare only within a series.

| Series | Variant | Writes/s | Longest write, s |
|---|---|---|---|
| 1 | 0.1.0 | 22,700 | 4.7 |
| | Equal CPU shares for short and long tasks | 21,000 | 5.6 |
| | The same without the upload window | 22,300 | 4.4 |
| | One FIFO run queue | 24,500 | 3.7 |
| 2 | 0.1.0 | 24,900 | 4.9 |
| | Equal shares | 25,300 | 3.4 |
| | FIFO, but short tasks overtake up to half of the time | 24,000 | 4.3 |
| 3 | Equal shares | 25,600 | 3.6 |
| | Overtaking up to a quarter (chosen) | 27,900 | 2.8 |
| | Up to an eighth | 26,900 | 3.3 |
| | Up to a thousandth | 27,400 | 2.9 |
| 4 | Equal shares | 25,800 | 3.3 |
| | Up to a quarter | 28,400 | 2.4 |

Series 2 refuted the guess that background tasks took the half of the long class. Probably short tasks that
run early make the batches smaller. The price of a quarter is a write p99 of 9.6 and 13.5 ms beside 32 scans,
against 8.9 ms with equal shares and 28 ms with an eighth (single runs). The peak rate of headline sizes stayed
(10,700 to 12,500 writes/s against 10,200 to 12,500), and `measure_overload.py` kept 101 and 105% of its peaks.

## A cut link between two leaders

With only the link between the root leader and a log leader cut, both kept their quorums, and `create` timed
out. The root already lists such a node as down, so the node now learns that from other nodes and hands over
its log groups. Relaying the root's requests through the third member would react sooner. We did not build it,
because relays between nodes could form loops.
