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

The gateway now redirects, and remembers without expiry which version of a URL each IP address has received. A range gets that version or 409. The cost: once an address has received two versions, its ranges need the immutable URL. An error that names that URL is the only outcome there that is neither stale nor mixed. The first range from an unknown address is still served, so that `curl --range` works.

netCDF-C cannot send a header. Basic authentication would have let it use URLs without a version, which would then mix after a reconnection. It was left out, so netCDF-C can use only signed URLs, which are always immutable.

## Other decisions

- `?version=7` alone is not immutable: a file that is removed and created again has another version 7. The redirect and signed URLs therefore add the file's key, and only those responses may be cached.
- The gateway does not hold the key that signs tokens. It verifies a token by connecting to a node with it, at most once a second per valid token.
- The dashboard keeps its token in session storage. A cookie would also be sent to other ports of the same host.
