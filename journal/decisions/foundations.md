# Encoding, transport and the injected platform

## Encoding: postcard, not protobuf

The candidates were prost and postcard. Protobuf can add fields without a format change, but its
generated types have no newtypes and make every nested message optional, so each message needs a second
type and a conversion. postcard encodes the Rust types directly, and a commit takes about 40 bytes.
The price is that any change other than a new last enum variant needs a new format version. This was
decided without a measurement.

Bulk data travels outside the encoded body, as a list of shared buffers, so one buffer serves all
three uploads of a piece.

## The recipient is named in each frame

A node with a wiped disk has its predecessor's address and a new ID. Checking the ID in the handshake
would make the connection to a seed (ID unknown) and the connection to the same node by ID two
different connections. Eight bytes per frame let the pool key connections by address alone.

## Finding a new leader without a timeout per attempt

A paused leader gives no error. A short timeout per attempt would resend every request to a leader
that is merely overloaded, which makes overload worse. `call_group` instead keeps the first attempt
open and sends the same request to the other members after 120 ms. A follower refuses it cheaply, and a
new leader answers it. Long polls ask only once a second, because 12,000 ranks wait together.

## TLS provider

rustls 0.23.48 deprecated its ring provider for lack of post-quantum key exchange. AES-128-GCM sealing
on one core of a shared AMD EPYC machine, one run:

| Record | ring | aws-lc-rs |
|---|---|---|
| 64 B | 0.71 GB/s | 0.44 GB/s |
| 4 KiB | 4.5 GB/s | 7.2 GB/s |
| 16 KiB | 5.1 GB/s | 9.5 GB/s |

aws-lc-rs builds without cmake, in about 100 CPU seconds. Encryption was under 2% of a node's profile
at 20,000 writes/s of 4 KiB, so ring stays. aws-lc-rs would save about 0.1 ms per MiB at each end, and
is worth an end-to-end trial for scans; its handshake cost must be measured first, because a job start
is limited by handshakes.

## Platform injection

`Environment` injects tasks, randomness, the wall clock, sockets and files. Monotonic time is Tokio's,
whose paused clock is already virtual, so timeouts and intervals need no wrappers. A `Task` cancels its
task when dropped, which makes ownership define shutdown.

Tokio's `parking_lot` feature was on at first. Its global wait table keeps pointers to the parent's
parked threads, which can hang a forked Python child, so it is off.
