# Signed URLs used `http://` behind a TLS proxy

**Found by** an earlier review. A client would have sent the signature unencrypted.

**Cause.** The scheme was that of the gateway's own connection.

**Fix.** `X-Forwarded-Proto` and `X-Forwarded-Host` take precedence. They need no trust, because they affect only the response to their own request.

**Test.** `test_signed_url_has_the_origin_of_the_proxy`, which fails without the fix.

**Cost.** None in speed, availability or formats.
