# Keeping HTTP range readers on one version

## Problem

netCDF-C and fsspec read a file with one `HEAD` and many range requests, and send neither `If-Match` nor `If-Range`. If each request gets the latest version, one handle returns old and new data.

## Options

| Option | Result |
|---|---|
| Redirect "latest" to an immutable URL | Enough for a client that keeps the final URL. fsspec requests the original URL for every range, so each range is redirected anew and the versions still mix. |
| Refuse every range of a URL without a version | Safe, but it also refuses `curl --range` and a dashboard's single request, which cannot mix anything. |
| Give a client the same version until it has been idle | Never mixes, but a new `HEAD` returns an old version, which violates P3, and a polling client never advances. |
| Let the client's most recent `HEAD` win | Correct for one handle. A second handle in the same process silently moves the first to a newer version. |
| Remember the `HEAD` per connection | Correct if a handle owns its connection. fsspec's handles share a pool. |

The first design remembered the `HEAD` per connection (per IP address for fsspec) for the pin duration. It still mixed versions after a reconnection, after a longer pause, and when two handles shared a connection.

The second design remembered, in the gateway and without expiry, which version of a URL each IP address had received. A reader still looked new, and could mix versions, after a restart of the gateway, at another gateway, from another address, and with a cache-busting query parameter. `?version=1` mixed two files that had the same path in turn. Every attribute that identified a reader was one that the reader could change.

The root group now records the version per URL, for all clients together. A range gets that version or 409. The cost: once anyone has received two versions of a URL, all its ranges need a validator or the immutable URL. An error that names that URL is the only outcome there that is neither stale nor mixed. The first range of a URL is still served, so that `curl --range` works.

| Variant | Why not |
|---|---|
| Keep the record with the file, in its log group | It is lost when the file is removed or replaced, which is when it is needed. |
| Add the token or the user agent to the key | Fewer errors, but a reader can rotate its token, and `wget -c` can resume a download of curl. |
| Expire old entries | A paused reader looks new again. |
| Refuse new URLs once the table is full | In a durable table that would last forever. A Bloom filter of all URLs makes eviction safe instead. |

The connection of a `HEAD`, and any aiohttp client at its address, at first kept getting the superseded version. That made a later, unrelated range stale (P3), such as that of fsspec's `cat_file`. Next, only an open fsspec file got it, which `Accept-Encoding: identity` identifies.

That exception was keyed by address and never expired, so another process that opened the URL with `size=`, and therefore without `HEAD`, got a stale version. It then belonged to the connection of the `HEAD`, for the pin duration. On that connection, "open, write, read" and "open, close, write, open with `size=`, read" are the same requests, so the second was still stale (P3). The exception is gone: both get 409, and a plain fsspec file fails at the first overwrite.

In fsspec 2027.1, nothing that the gateway can set reaches the ranges of one handle only:

| Carrier | Why not |
|---|---|
| The redirect's URL, or the ETag | `_open` keeps only the size and `Accept-Ranges` from its `HEAD`. |
| A cookie, or the connection | Both belong to the aiohttp session, which all handles of a file system share. |
| `Accept-Ranges: none` | The handle becomes a single `GET`, which is one version. It cannot seek, so h5py would fail even on a file that never changes. |

`fs.info(url)["url"]` does return the redirect's URL, so the caller can keep the version in one expression. fsspec's exception omits the body of a response, so the 409 names that expression in its reason phrase. `?version=1` did not redirect, so the advice would have failed for a replaced path. Its `HEAD` now redirects. Its `GET` does not, because curl without `--location` would save an empty file.

The fault recorder had hidden the stale answers: it recorded the later ranges of a reader only as reads of the first version. It now also records each as a query of the latest version.

A URL costs at most two log entries in its lifetime, and each request to it one quorum check. Immutable URLs do not involve the root group.

netCDF-C cannot send a header. Basic authentication would have let it use URLs without a version, which would then mix after a reconnection. It was left out, so netCDF-C can use only signed URLs, which are always immutable.

## Other decisions

- Pins belonged to the gateway's lease, so a restart ended them before their stated time. They are now timers in the file's state. Tags with a TTL would have needed the role `writer`, and would have matched users' tag patterns.
- `?version=7` alone is not immutable: a file that is removed and created again has another version 7. The redirect and signed URLs therefore add the file's key, and only those responses may be cached.
- The gateway does not hold the key that signs tokens. It verifies a token by connecting to a node with it, at most once a second per valid token.
- The dashboard keeps its token in session storage. A cookie would also be sent to other ports of the same host.

## Stale values in the dashboard

The first dashboard awaited all reports of a view, without a timeout, and then drew it. A hung gateway left "healthy, 3 of 3"
on the screen, and a slow space report delayed the health. A timeout per view would have discarded every listing that is merely slow.
Each report is now polled on its own and has an age, and the view is drawn from their current states once a second. With the
gateway stopped by SIGSTOP, the headline becomes "unknown" about 6 s after the last response.

Binding a download to its file key and version was not enough: a refresh still moved another row under the pointer. Tables with
buttons therefore pause while they have the pointer or the keyboard focus.
