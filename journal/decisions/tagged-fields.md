# Tagged fields, and the migration to format 4

## Problem

Formats 1 to 3 were positional (postcard), so no type could gain a field. Each fix added a method, an enum
variant, a side table or a sentinel value: 119 methods and 115 version checks at 97b0e16. Old data must
still open, and the commit rate may fall by at most 5%.

## Libraries

One commit of 21 integers in 5 structs, with all fields tagged. The times are the best of 200 rounds on a shared
machine. Compile time is the CPU time of a release build of 100 such structs.

| Library | Tags | Bytes | Encode, ns | Decode, ns | Compile, s | Keeps the serde derives |
|---|---|---|---|---|---|---|
| postcard 1.1 (before) | none | 47 | 98 | 180 | 6 | yes |
| prost 0.14 | numbers | 64 | 157 | 249 | 5 | no |
| minicbor 2.3, derived | numbers | 81 | 317 | 218 | 8 | no |
| postbag 1.1, full | names | 248 | 1,527 | 2,545 | 12 | yes |
| rmp-serde 1.3 | names | 235 | 166 | 385 | 44 | yes |
| cbor4ii | names | 235 | 128 | 796 | 22 | yes |
| **minicbor-serde 0.7** | names | 235 | 437 | 481 | 11 | yes |

prost is the smallest and fastest, but it has no nested enums with fields, no newtypes and no ordered maps, so
several hundred types would need a second form and conversions. postbag was the first guess, because it has optional
numeric tags; it allocates for every field. rmp-serde inlines a decoder for every wire type into every field.

minicbor-serde was chosen. Its cost in bytes and time matters only for bulk data, which stays in postcard inside one
byte string. Three consequences needed work:

- postcard gives no size hint beyond its input, and CBOR gives the declared length, for which `imbl` and `smallvec`
  allocate. The codec therefore skips over a value once before it decodes it.
- Names are the tags, so a test compares all declarations with `crates/proto/tests/schema.txt`. It parses the
  source with `syn`. `serde-reflection` would need public types and a sample of each validated one.
- The names make the snapshot record of an empty file 415 bytes long. Chunks are therefore compressed with LZ4, which leaves 10
  bytes for each of 10,000 empty files. Short tags would have needed an attribute on every field.

## Old data

| Option | Verdict |
|---|---|
| Rewrite the logs and snapshots at the first start | Needs free space, and a protocol for each power loss. Peers may still send old entries |
| Keep the positional decoders in the current types | Every later change must keep them working, which was the problem |
| **Frozen copies of the types, which are encoded again by name** | An added or removed field needs no conversion code, and the only step on disk is the label |

A command needs no version prefix: a postcard enum starts with a byte below 32, and a CBOR enum with one of at least 0x60.
The same byte raises a group to level 4 before its first new command. An explicit command alone would race with other
proposals, and a recovery logs its command before any leader task runs.

The replay test at first kept a checksum of the old snapshots, which no other encoding can give. It now replays
105 recorded logs at levels 0 to 3, and compares the results with the converted snapshots of 97b0e16.

## Old programs

A mixed cluster must behave like a partitioned one. The first refusal was `PermissionDenied` for everyone, but
an old root leader records such an error as the result of a file's creation. Nodes now get the error of an unreachable peer.

`piecelog upgrade` is gone: the root leader enables a version once every heartbeat reports it. That would lock out old
clients at an unexpected moment, so only nodes are checked. The command also repeated the deletions that a recovery
before format 3 had lost. The root leader now does that once after the migration.

## Commit rate

`piecelog bench commit --duration 8s` on three nodes in `/dev/shm`, with `--retention 2s --history-size 0`, on an idle
machine with 32 cores. The two builds ran alternately.

| Build | Runs | Commits/s | 97b0e16 in the same runs | Ratio of medians |
|---|---|---|---|---|
| A compact record inside a tagged request, response and command | 3 | 311,000 to 324,000 | 341,000 to 378,000 | 0.83 |
| Short forms, and no lock for the state of the replica | 6 | 356,800 to 382,900 | 362,600 to 396,100 | 0.985 |

The wrong guess was that 10 bytes of CBOR around the record cost nothing. They added 100 to 200 ns to each decoding of a request,
a response and a command. These now have a short form, and the tagged one remains for a message with further fields.
Meanwhile, the checks for diverged replicas and for a sole voter had put four mutex acquisitions into each commit, and the tag revision
a shared reference count. They are now atomic loads. The two changes were measured only together.

## A wrong lead

The first power-loss test lost committed entries on all three voters. The simulated disk orders its fsyncs by change
time, and the imported change times were above its counter, so it ignored them.
