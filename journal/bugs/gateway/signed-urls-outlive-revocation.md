# Signed URLs outlived their token's revocation

**Found by** an earlier review. The manual stated it as a limit, of up to 7 days. That included the event stream of later versions.

**Cause.** A URL did not say who had requested it.

**Fix.** The signature covers `issuer`, the token's ID, which is checked against the cluster map. The map keeps a revocation for a week after its token has expired, which covers the longest `ttl`.

**Test.** `test_revocation_ends_signed_urls_and_downloads`, which fails without the fix.

**Cost.** A job that signs URLs for others must not have its token revoked while they are needed. URLs of an older gateway have no issuer, and last until they expire.

The other parts of the same report are unchanged, because they break no promise:

- A signed URL outlives its token's expiry. It has a lifetime of its own, which the manual states.
- A `reader` can hold shared locks and pins. Consistent reads need both, and `pin release` ends pins.
- A node that is cut off from the root group cannot learn of a revocation. Refusing all tokens there would end the reads that P5 allows.
- Expiry follows wall clocks, roles cover the whole namespace, and node metrics need no token. The manual promises nothing else.
