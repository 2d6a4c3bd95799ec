# Erasure coding: the code and the client

## Problem

Three copies cost three bytes of network, disk bandwidth and space per user byte. Pieces are immutable, so a client can
encode each one by itself, without a read or a lock. Reads must not pay for it, and a failed node must cost no write
more than 100 ms.

All figures come from a 32-core AMD EPYC VM on which other jobs kept the load average at 30 to 200. Byte counts are exact.
Rates and latencies varied by a factor of three between runs, and CPU times by about a quarter.

## Library

4+2 in µs per call, the best of five batches. A decode includes the matrix inversion, and restores one shard.

| Library | Encode 64 KiB | Decode 16 KiB | Decode 1 MiB | Verdict |
|---|---|---|---|---|
| `reed-solomon-simd` 3.1 | 6.0 | 251 | 708 | A hedge of 50 small fragments would take 12 ms |
| `rustfs-erasure-codec` 9.2 | 1.6 | 0.7 | 28 | Brings a thread pool, which a forked client lacks, and reads environment variables |
| `rusty_erasure` 0.4 | 1.2 | 0.6 | 18 | Chosen: run-time CPU detection, no threads, no other dependency |

`rusty_erasure` is young. Its matrix is ISA-L's, so another library can replace it, and the test vectors come from a
separate implementation of the format page. Every decode is verified, so a wrong kernel cannot give a wrong answer.

## Layout

Shards are striped in 4 KiB chunks. A degraded read of a few bytes then costs 16 KiB, and dead stripes can be released.

The first design split a short last stripe into four equal parts, so that all shards have one length. It failed before it
was built: a read plan does not contain the length of a piece, so a reader could not tell which slot has a byte. Short
stripes are common, because most coded writes have fewer than six stripes.

| Option | Cost |
|---|---|
| Add lengths to read plans | A new method, and more index memory |
| Ask every slot that might have the byte, or guess and ask again | 2.5 requests per small read, or a second round trip |
| Fill the last stripe in slot order (chosen) | Up to 6 KiB more parity per piece, and never more 4 KiB blocks |

A stripe checksum covers the checksums of all six chunks, not only the four data chunks. Decoding then computes both
missing chunks, but rebuilt parity is verified by the same code as data.

## Threshold and width

`cargo run --release -p piecelog-erasure --example measure_code` encodes the write sizes of `bench forecast`. Cells give
payload bytes per user byte, the same after padding to 4 KiB blocks, and requests per write. Copies have 3.00, 3.16 and 3.

| Coded from | 4+2 | 6+2 | 8+2 | 10+2 |
|---|---|---|---|---|
| 4 KiB | 1.58, 1.71, 5.2 | 1.43, 1.61, 6.7 | 1.36, 1.60, 8.2 | 1.31, 1.64, 9.6 |
| 8 KiB | 1.60, 1.71, 4.8 | 1.44, 1.58, 6.0 | 1.37, 1.55, 7.3 | 1.32, 1.56, 8.5 |
| 16 KiB | **1.65, 1.77, 4.4** | 1.49, 1.61, 5.4 | 1.42, 1.55, 6.4 | 1.37, 1.53, 7.3 |
| 32 KiB | 1.75, 1.88, 4.1 | 1.61, 1.74, 4.8 | 1.54, 1.67, 5.5 | 1.50, 1.63, 6.2 |
| 64 KiB | 1.97, 2.11, 3.7 | 1.86, 1.99, 4.1 | 1.80, 1.94, 4.6 | 1.76, 1.90, 5.0 |

A threshold of 8 KiB saves 3% of the blocks for 9% more requests, some of them empty. 8+2 saves 12% for 43% more requests,
needs ten failure domains, and waits for nine nodes. Requests dominate the CPU time, so the code is 4+2 from 16 KiB. On
1 MiB pieces, 8+2 would save 17%. The wider codes were not run on a cluster.

## The cost of encoding

Encoding 64 KiB with all checksums takes 5 µs at every width. 1 MiB first took 831 µs, ten times as much per byte. Each shard
had its own allocation, and glibc, which Python and C programs use, apparently returned them to the kernel after each piece.
With one allocation it takes 80 to 110 µs. In a profile of `bench forecast` clients, the code's kernel has 0.7% of the
samples and the operating system 53%.

## Client policy

These were decided by reasoning, and their gains were not measured separately.

- **Failed members change the scheme, and slow ones do not.** A piece is replicated if the chosen coded group has an
  unavailable member and a replicated group has none. Treating lost hedges alike would double the writes on disks that are
  slow because they are saturated.
- **A suspected data holder is not asked at all.** The read decodes at once, which for a large fragment fetches the same bytes.
- **A read hedge is refunded once, when it outruns the original.** Each answered hedge request used to be refunded. A coded hedge
  has four requests, so its budget would never have run out.
- **An image is hedged after 500 ms at the earliest,** because the store delays it on purpose. Its copies are no longer sent
  one at a time.
- **Fetched shards are not interleaved into a buffer of their own.** They are copied once, into the caller's buffer.

## Results

A local cluster had three log nodes and six storage nodes, with `--retention 2s --history-size 16MiB`. Each cell lists three
runs, which alternated between df28858 and the new code, including its new piece store. Rows with * used three threads per node.

- *Writes:* `bench forecast --rate 1500 --clients 60 --files 2 --file-size 64MB --readers 0 --orphan-rate 0`. Sent bytes are
  the TCP counters of the clients, so they include TLS and commits.
- *Scans:* the median of five `piecelog read` of a cached 256 MiB file. The fragmented file had 9,000 uniform forecast writes.

| | df28858 | Coded |
|---|---|---|
| Bytes sent by clients per user byte | 3.01, 3.00, 3.01 | 1.66, 1.67, 1.65 |
| Client CPU per write, µs * | 307, 291, 280 | 303, 267, 274 |
| Storage CPU per write, µs * | 1,087, 996, 956 | 1,024, 833, 857 |
| The same with the default 32 threads, one of which polls | 1,494, 1,367, 1,361 | 2,802, 2,698, 1,764 |
| Dense scan, GB/s | 2.81, 4.26, 2.15 | 3.11, 1.75, 2.97 |
| The same with one node killed | 1.96, 3.75, 2.00 | 2.95, 0.94, 2.90 |
| Its storage CPU when healthy, s/GB | 0.78, 0.73, 0.71 | 0.92, 0.88, 0.89 |
| Fragmented scan right after the writes, GB/s | 1.67, 2.50, 1.79 | 1.09, 0.79, 1.55 |
| The same 20 s later, without compaction * | 0.99, 1.10, 1.20 | 0.96, 0.89, 1.05 |
| Its storage CPU, s/GB * | 1.12, 1.16, 1.21 | 1.76, 1.84, 2.07 |
| p99 of 1 MiB reads during those writes, ms | 10.8, 5.1, 6.6 | 13.5, 9.3, 8.9 |

The longest write in ms, from three runs of
`piecelog-faults stall --storage-nodes 6 --write-size 16KiB --rate 500 --clients 20`:

| No fault | Storage node killed | Paused | Cut off |
|---|---|---|---|
| 84, 76, 43 | 81, 63, 71 | 106, 67, 56 | 71, 38, 55 |

### Fragmented reads cost more

A fragment of 16 KiB or more becomes four reads on four nodes, and each reads its checksum rows and then its blocks. Right
after the writes and without compaction, the storage nodes took 1.1 to 1.2 s/GB in df28858, 1.5 to 1.7 with the new store and
copies, and 2.3 to 3.1 with shards. Part of that was reclamation, which was still running.

I expected the rows to matter, because each read copies a 4 KiB block for a few rows of 10 bytes. Reading only the needed
bytes gained nothing (2.13, 1.93 and 2.16 s/GB, against 1.76, 1.84 and 2.07), and was dropped. The profile is flat. Not tried:
keeping rows in memory, which would halve the system calls, and a larger stripe unit, which would split fewer fragments but
release space in larger units.
