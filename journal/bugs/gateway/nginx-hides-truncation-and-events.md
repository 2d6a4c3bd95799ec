# Behind nginx, a truncated download succeeded, and events never arrived

**Found by** an independent test of the clients, with nginx 1.22 and its defaults.

**Symptom.** When a TLS gateway stopped, `curl --fail` exited with 0 and kept a part of the file. An event stream delivered nothing.

**Cause.** nginx forwards with HTTP/1.0, so only a TCP reset marked the truncation, and over TLS it takes that for the end. It also buffers responses.

**Fix.** HTTP/1.0 gets `Content-Length`, which replaces the reset. Refusing HTTP/1.0, or answering it with 203, would have broken programs behind a default nginx. Events have `X-Accel-Buffering: no`.

**Cost.** An nginx with HTTP/1.0, `proxy_cache` and `proxy_force_ranges` can again cut ranges of different versions out of a mutable URL. The guide has always required the cache to be off.

**Tests.** `test_interrupted_download_fails`, `test_events_disable_the_buffer_of_a_proxy`.
