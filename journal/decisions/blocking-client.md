# The blocking client and the language bindings

Figures are from an otherwise idle 32-core AMD EPYC VM with a local three-node cluster, TLS, 1 s
retention and cached data, unless they are marked as shared.

## Problem

C, Fortran and Python call the client from their own threads. It may keep two threads when idle, and
should be as fast as the asynchronous client. Waking a thread costs about 50 µs here, which is half
of a small read.

## Options

Median microseconds per call in three alternating rounds, from the example `call_latency`:

| | Read 4 KiB | Write 4 KiB | Read 256 MiB | Write 64 MiB |
|---|---|---|---|---|
| Asynchronous, 2 workers | 93-118 | 1,657-2,008 | 162,000-239,000 | 104,000-109,000 |
| Caller blocks on a runtime with 2 workers | 192-216 | 1,699-2,019 | 148,000-315,000 | 99,000-111,000 |
| **Caller runs the tasks; 2 threads stand by** (4fc54a0) | 97-100 | 1,610-1,780 | 204,000-467,000 | 93,000-102,000 |

The last design halves a small read. Tokio cannot lend a caller's thread to a multi-threaded
runtime, so the tasks run in `async-executor`, and Tokio provides only sockets and timers. Spinning
in the caller was not built, because the client shares its cores with a model.

The slow large reads looked like a cost of this design. That guess was wrong: see
[hedging](client-hedging.md).

## Other decisions

- **Borrowed data is copied, one piece at a time.** A write returns at two copies, while the third
  may still be queued, and a C caller may then free its buffer. Waiting for the third would let a
  paused node stall the write. A 64 MiB write took 94 ms from Python with the copy, and 93 ms from
  Rust without it.
- **Reusing the buffers of those copies gained nothing** ("Reuse the buffers of copied pieces",
  reverted). Over nine alternating rounds on a shared machine, a 64 MiB write took a median of 116 ms
  from Rust, 114 ms from C, and 111 ms from C with reuse, with a spread of 90 to 142 ms. Page faults
  did not fall. Raising glibc's `MALLOC_TRIM_THRESHOLD_` and `MALLOC_MMAP_THRESHOLD_` did help: 100
  against 119 ms to write, and 34 against 50 ms to read (five rounds). The library does not set them,
  because they apply to the whole program and keep its freed memory resident.
- **A forked child leaks what it inherited.** Dropping it would close the parent's leases. Tokio's
  `parking_lot` feature is off, because that crate's global table points at parked threads, which
  the child does not have. This came from reasoning, not from an observed hang.
- **Fortran data must be an array.** With `type(*), dimension(..)`, gfortran 12 reported length 1 for
  the literal `"123"`, and the whole variable for a substring, so a write stored the wrong bytes.
  `class(*)` was worse: it also passed wrong elements for array sections. Arrays of assumed type were
  right in every case tried.
