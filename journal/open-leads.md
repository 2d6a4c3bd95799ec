# Leads without a reproduction on the current code

Independent tests reported these, but had no time to show that they break a promise.

- `close`, `statx` and `sendfile` still run on runtime threads.

No record covers the timings of relays, slow networks, real bad sectors, or the units under a real systemd.
