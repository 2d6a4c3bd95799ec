# Scans and cold reads

Runs used 16 cores of a shared VM and eight clients unless stated. A figure without a range is from one run.

## Roofline

In release 0.1.0, a cached MiB without TLS cost the nodes about 1,000 µs: 180 to copy it from the page cache,
170 for two checksums, 220 to copy it into new socket buffers, and most of the rest for TCP and wake-ups.
Half of Ceph's 700 µs is thus out of reach with copies. TCP alone costs about 250 µs. A client needs about
200 µs for its copy and its checksum.

## Changes

| Change | Without TLS: MiB/s, node µs per MiB | With TLS |
|---|---|---|
| Release 0.1.0 | 7,955; 1,031 | 5,862; 1,279 |
| Only the client verifies; sendfile, or reading 256 KiB just before encrypting it | 10,639; 555 | 6,930; 938 |
| Another run, without `SO_RCVLOWAT` | 11,280; 567 | 7,108; 900 |
| With it | 11,772; 476 | 6,995; 901 |
| Reno instead of BBR (a setting of the machine) | 16,580; 265 | 7,639; 851 |

In three alternating runs of the release and the final code:

| | 0.1.0 | Final |
|---|---|---|
| Cached scan without TLS, MiB/s | 8,480 to 9,065 | 12,750 to 14,019 |
| Its node µs per MiB | 883 to 927 | 392 to 416 |
| Cached scan with TLS, MiB/s | 6,603 to 7,228 | 8,100 to 8,241 |
| Cold scan, MiB/s | 882 to 1,016 | 1,143 to 1,356 |
| Cached 4 KiB reads per second | 397,000 to 431,000 | 458,000 to 467,000 |
| `get` of 2 GiB with TLS, MiB/s | 2,592 to 2,662 | 2,520 to 2,828 |
| 2 cores: scan, MiB/s | 1,262 to 1,484 | 1,371 to 1,492 |
| 2 cores: 4 KiB reads per second | 67,000 to 76,000 | 81,000 to 95,000 |
| 1 ms round trip: scan, MiB/s | 2,970 to 3,064 | 2,994 to 3,432 |
| 1 ms round trip: 4 KiB reads per second | 94,000 to 128,000 | 117,000 to 143,000 |

- A segment can be recycled while its pages are in a socket. A mismatch in the client is therefore not taken
  for corruption; the client asks the same node for a verified copy.
- BBR arms a pacing timer for each 64 KiB, which is expensive in a VM. Connections within one machine
  therefore select Reno: 239 to 287 against 411 to 495 µs per MiB in three alternating runs. Ceph took 707 µs
  with Reno. Between machines, the choice remains the operator's.
  Under Reno, `SO_RCVLOWAT` gains nothing (253 µs without it).
- One client is limited by one thread per connection on each side. Yielding after every 256 KiB, and after
  every response in a client with several threads, made `get` 12% slower than the release. Both were reduced.

## Cold reads

The kernel read up to 8 MiB ahead, into pieces that the client fetches from other replicas, and a starting
scan hedged all of its requests at once. A scan read 1.43 times its size from disk; without readahead 1.27
times; and with at most 2 MiB of open hedges 1.06 times. Cold rates vary between 1.1 and 3.0 GiB/s from hour
to hour, as fio's do.

A fragmented file needs about 110 small requests per MiB, and the disk serves 110,000 a second. Issuing them
in parallel gave 36 to 45% of the unfragmented rate. Taking all small fragments from one replica, and loading
a segment whole once it gets one small read per 48 KiB within 500 ms, cut 39,000 requests to about 13,000, and
gave 50 to 54%. It cannot help a file whose small pieces are spread over many more segments.

Replica choice for large fragments still follows load, so a repeated scan needs several passes until all
three caches hold the file. A fixed replica per piece would send all readers of a hot piece to one node.

### Direct reads

Eight C threads read 1 MiB blocks at 1,750 to 2,200 MiB/s through the page cache, at 1,600 to 1,700 with
`O_DIRECT` into single pages, and at 3,600 to 4,900 into huge pages. "Read large uncached fragments directly
the first time" used that, and cached a fragment on its second read. In three alternating runs on an idle
machine, a cold scan made 2,653 to 2,792 MiB/s against 2,426 to 2,437, far less than the probe suggested. Why is
not known. Six consecutive `get` commands of an evicted 1 GiB file showed the cost, in MiB/s on a shared machine:

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Buffered (kept) | 1,602, 1,933 | 2,321, 2,375 | 2,369, 2,485 | 2,511, 2,556 | 2,473, 2,612 | 2,597, 2,755 |
| Direct | 2,055, 2,000 | 2,131, 1,828 | 2,319, 1,531 | 2,375, 1,930 | 2,348, 2,467 | 2,416, 2,440 |

It was reverted, because several readers usually scan one version, and a slow reader would hold copies again.
