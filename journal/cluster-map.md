# Distributing the cluster map

## Problem

The map grows with the number of nodes, and so does its rate of change, because every restart
begins new storage epochs. Sending each version whole to every node would grow as the cube.

## Options

| Option | Result |
|---|---|
| Each node keeps the differences between the maps that it has seen | Wrong: a node that skipped a version misses a value that changed and changed back, and a requester at that version keeps the stale value |
| The root leader pushes updates | Needs a second connection to every node |
| **The map carries a journal of its last 1,024 changed keys, and nodes long-poll the root leader** | Chosen. Any holder of a map serves updates without further state |

A node pauses 0.2 ms per member of the cluster between updates, which caps the leader at 5,000
updates a second.

## Figures

Simulated, with virtual time, 6 log nodes, no TLS and no client load. Bytes are all traffic between
nodes, divided by the number of nodes.

```sh
cargo test -p piecelog-server --test cluster scale:: -- --include-ignored --nocapture
```

| Nodes | Start until all are ready | Bytes for the start | Idle bytes per second | Bytes while one node is replaced |
|---|---|---|---|---|
| 30 | 2.0 s | 62,000 | 3,570 | 11,900 in 1.6 s |
| 100 | 2.4 s | 71,000 | 2,630 | 8,600 in 1.4 s |
| 300 | 4.0 s | 172,000 | 2,430 | 5,200 in 0.7 s |
| 1,000 | 9.2 s | 593,000 | 2,330 | 5,100 in 1.1 s |

The start is quadratic in total, once, because every node must learn the whole map.
