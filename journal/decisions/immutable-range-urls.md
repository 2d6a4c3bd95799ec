# Ranges need an immutable URL

**Problem.** The root group recorded which version each mutable URL had served, and the gateway recognized fsspec by six headers. Versions still mixed
behind a proxy that cuts ranges, and for fsspec with the headers of requests. A program worked until its file first changed, and then got 409 for ever.

**Rule.** A range needs an immutable URL, or the version's ETag. The record, its method and the header rules are deleted.

A proxy that removes `Range` makes a range look like a download, so the download must be impossible to cut.

| Response to a whole-file `GET` | Result |
|---|---|
| Redirect to the immutable URL, as before | The client repeats its `Range` at the target, whose response nginx cuts. Each range follows a new redirect, so versions mix |
| 200 with `Content-Length` | nginx cuts it with `proxy_force_ranges` |
| 203 with `Content-Length` (not built) | Ranges apply only to status 200, but programs that compare the status with 200 would fail |
| 200 without a length | Chosen. nginx cuts no response of unknown length. Clients lose their progress bar |

**A trap.** nginx 1.22 forwards with HTTP/1.0, which has no chunks, so a killed gateway would end the body like a complete one. Every socket therefore
has `SO_LINGER` 0, which the gateway clears before it closes, unless an HTTP/1.0 connection has failed. A first version cleared it only after the
connection's future had returned, and so also reset the idle connections that the gateway evicts.

**Limits.** A proxy that buffers a whole response of unknown length and cuts that, or that turns a reset into a normal close, defeats this.

**Checked** with nginx 1.22: by default, unbuffered, and with `proxy_cache` and `proxy_force_ranges` under HTTP/1.0 and 1.1. No range mixed versions, and curl failed
whenever the gateway was stopped or killed during a download.

**Later.** The reset did not reach nginx over TLS, so HTTP/1.0 responses [have a length again](../bugs/gateway/nginx-hides-truncation-and-events.md).
