# A paused node stalled a client that had no connection to it yet

**Found by** running `an_upload_to_a_group_with_two_paused_members_is_hedged` with other seeds: 3 of 60 failed. Paused relays had
also delayed writes by 1.2 to 2.1 s.

**Causes.** A client adds a storage group after 16 uploads. If two of its members were paused and new to the client, no hedge
started for 2 s, because slow handshakes must not cause more of them when a job starts. For the same reason every substitute
relay got 1 s, even one that was connected, and a call could return to a relay that it had just left.

**Fix.** During first handshakes, an upload is hedged to a group whose quorum is connected already. A substitute relay is a connected
one if possible, and then gets 100 ms. A relay that was left does not count as connected until it answers a keepalive.

**Tests.** The unchanged test passes with the seeds 1 to 200. `each_paused_relay_delays_a_call_by_100_ms` is new.

**Still open.** A client without a working connection to any relay waits 1 s for a handshake with a paused one, because it cannot tell
that from a busy one. Connecting to a second relay would double the handshakes of a starting job, and was not tried.
`a_paused_relay_is_left_after_100_ms_during_its_handshake` is expected to fail.

**Cost.** A hedge may open one connection, to its third member. The start of a large job was not measured again.
