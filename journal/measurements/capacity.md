# The capacity targets on real processes

All processes shared one otherwise idle VM with 32 AMD EPYC vCPUs, 128 GB and one virtual disk. "In memory" means `TMPDIR=/dev/shm`.
Each figure is from one run unless several are given.

| Target | Result |
|---|---|
| A benchmark finishes on 1,000 nodes | Met in one of two attempts; a third measured only the start |
| An idle storage node takes 0.003 cores | 0.005 and 0.003 in two runs of 1,000 nodes |
| Ten million idle files take 300 B each, all charged, and slow no write | Missed with 3.8 million: 430 to 550 B, of which 300 are charged, and a p99 of 6.1 instead of 4.1 ms |
| `fsck` takes 12 s per million files | Met for empty files: 12.0 s |
| Sealed data does not slow a hot file | Met |
| That file takes 200,000 commits/s | Missed once it is dense: 115,000 to 158,000 |
| Sealing keeps up, and memory and disk become flat | It kept up with 1 GB/s in memory. The memory of log nodes is not shown to be flat |
| Sealing raises write p99 by at most 20% | Missed at 500 MB/s and above |
| A node of 30 TB serves in 30 s | Missed from a cold disk: 38 s |

## 1,000 nodes

`scripts/measure_scale.py --storage-nodes 997 --phase-seconds 10 -- --rate 2000 --clients 1000`, with real data.

At fac6fc10, on the disk, the nodes started in 14.9 s and took about 50 GB. The load ran without an error or a mismatch, at a p50 of 3.6 ms.

| Per node | Log node | Storage node |
|---|---|---|
| Idle | 0.148 cores, 1,122 requests/s, 162 MB | 0.005 cores, 52 MB |
| 2,000 writes/s of 1 KB, and a scan | 0.68 cores | 0.010 cores |

The p99 of each second was 14 to 20 ms until a storage node was killed. It was then 0.6 to 1.6 s for three seconds, and the longest write took 1.75 s. The cause is unknown;
one guess is that 1,000 nodes stored the new map on the disk of the logs.

The second attempt, at 770b1d77 and in memory, was to test that guess. **Its `cluster up` had not returned after 80 s**, with all cores busy. The cause was not found.
Debug builds from before and after that commit took the same CPU time to start 200 nodes side by side, and the later one needed no more in memory than on the disk for 150.

A third attempt, at 3a02acdd and on the disk of another VM, started the nodes in 21.0 s, with 0.4% steal time. An idle log node took 0.111 cores and 262 MB, and an idle storage node
0.003 cores and 71 MB. The script ended before its load, because the example `scale_probes` had not been built. The start in memory was not repeated.

## Idle files

`scripts/measure_idle_files.py` at 770b1d77, in memory, with real, empty files. The creation was stopped after 270 s and 3,764,647 files, so ten million were not reached.
The host was busy: the vCPUs waited 868 s for it during 419 s. Each log node hosts all groups and the root.

| | No files | 3.76 million |
|---|---|---|
| Resident memory of a log node | 99 MB | 2,175 MB; 1,708 MB after a restart |
| Charged to the log groups; the root group's share has no limit | 0 | 1,129 MB |
| Cores of a log node, 20 to 30 s after the last creation | 0.019 | 0.145 |
| p50 and p99 of 2,000 writes/s of 4 KiB | 1.29 and 4.07 ms | 1.56 and 6.11 ms |
| Restart of the cluster | | 18.0 s |
| `fsck` | | 45.2 s |

The first attempt found that 8,192 concurrent creations took 13 cores of the root leader, because each waiting request woke at each commit. A request whose intent is queued now
sleeps until that intent has run. On a shared machine with a debug build, the leader's CPU time per creation fell from 545 to 120 µs.

`fsck` verified the whole pack of 256 KiB for each small file, eight files at a time. It now has 256 files in progress, of which eight may be large, and small files share
the result for a piece. On the shared machine, 40,000 files of 100 B took 3.5 s; the earlier build was stopped before it finished.

## A hot file beside sealed data

`scripts/measure_hot_file.py --log-groups 8` at 770b1d77, in memory, with generated metadata. Each group had 12.5 TB, also that of the hot file; 100 TB in one group were not run.
The leaders sealed the 100 TB in 88 and 91 s. The random writes of 40 KB went to a file of 200 GB, without compaction.

| Commits/s, and µs of CPU in all log nodes | Alone (`--sealed-terabytes 0`) | Beside 100 TB, two runs |
|---|---|---|
| The first 9 million writes | 202,000; 27.8 | 236,000 and 231,000; 26.5 and 25.9 |
| The next 3 million | 137,000; 46.5 | 153,000 and 158,000; 42.9 and 39.7 |
| Another 3 million | 116,000; 53.9 | 115,000; 54.5 |

The rate falls with the fragments of the file itself. The suspect is the packing of blocks beyond `max_unpacked_entries`; it was not profiled.

## Sealing

`scripts/measure_sealing.py BINARY --seal-after AGE --nodes N --rate RATE --clients 256 --processes 8 --cycles 5 --cycle-duration 5s --kept-cycles 6 --warmup 10s`, with real data.
No run had an error or a mismatch. They last 25 s, and more than 1 GB/s was not tried.

| Load | Commit | Write p99 with an `AGE` of 1h | With 3s | Sealed and backlog after 24 s |
|---|---|---|---|---|
| 160 MB/s, 9 nodes, in memory | fac6fc10 | 12.7 ms | 10.5 ms | 3.1 and 0.13 GB |
| 500 MB/s, 9 nodes, in memory | fac6fc10 | 24.6 ms | 13.9 ms | 9.6 and 0.47 GB |
| The same, twice, while the vCPUs waited 218 s for the host | 770b1d77 | 10.3 and 11.7 ms | 94.0 and 14.6 ms | 9.6 and 0.47 GB |
| 1 GB/s, 15 nodes, in memory | fac6fc10 | 27.6 ms | 58.6 ms | 19.2 and 1.0 GB |
| 320 MB/s, 9 nodes, on the disk, which that load saturates | fac6fc10 | 1.8 s | 2.7 s | 2.3 and 3.7 GB |

The first run of each pair at fac6fc10 may have paid for the first use of the VM's memory, so the first two rows show no gain from sealing.

A run of 170 cycles of 6 s at 500 writes/s (`--seal-after 3s --clients 32 --processes 2`) used a debug build on a shared machine, so only its sizes count. The disks stayed at 1.4 to 1.9 GB
and the index at 0.3 to 1.1 MB from the first minute. The largest storage node stayed at 390 to 420 MB from the eighth minute. The largest log node took 326 MB after 6 minutes,
401 MB after 14 and 407 MB after 17. The cause of that rise is unknown.

## The start of a storage node

`scripts/measure_storage_start.py BINARY` at 770b1d77 generates the metadata of 30 million pieces in 470,000 sparse volumes (31 TB). The node had indexed them after 22.0 s from the
page cache, with 35 CPU s, and after **38.3 s** from the disk, with 93 CPU s. It took 1.3 GB.

That build disables the kernel's readahead for volume metadata, and reads both superblocks at once. The [earlier figures](component-figures.md#a-storage-node-of-30-tb) of 16 s, 45 s and 173 CPU s
had another generator, so they do not isolate that change. The readers stop while one thread indexes each million pieces. Overlapping the two is the next step.
