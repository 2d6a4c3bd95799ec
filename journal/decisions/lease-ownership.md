# Who may use a lease

Lease IDs are sequential, and the log group accepted any of them from any token. A reader could therefore end
the locks, pins and transactions of every other client.

| Option | Result |
|---|---|
| Bind the lease to its token | All ranks of a job share one token, and a relay hides it |
| Bind it to the connection | A lease must survive a failover and a change of relay |
| Random lease IDs | Every read plan reveals them in its piece IDs, and reclamation relies on their order |
| A MAC of the ID under a cluster key | It needs no state, but cannot tell the leases of old clients from protected ones |
| A random secret that the client sends with each request | Kept |

The secret has 64 bits, because each guess costs a request and targets one lease. It adds 9 bytes to a request. The
unused lease ID 0 announces it, so no request needs a second method and old logs decode unchanged. The state machine
compares it, which covers every request with a header, on any route.

A lease that was opened before the cluster reached format version 2 stays without a secret. Adding one later would
refuse the holder's requests that are in flight.
