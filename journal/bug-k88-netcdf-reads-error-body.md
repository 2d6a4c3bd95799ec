# netCDF-C returned an error's body as values

**Found by** an independent test of the gateway. After a signed URL had expired, or in an outage, a netCDF-3 variable read as the bytes `{"error":"the UR`.

**Cause.** `execute` in netCDF-C's `libdispatch/dhttp.c` fails only if libcurl does, and `httpio_get` in `libsrc/httpio.c` checks the length only by an assertion. An empty body would therefore pass too.

**Fix.** Such an error announces one byte more than it sends, and closes the connection, so libcurl fails. Doing that for every signed URL would have turned each 401, 410 and 416 into an exception of `requests`. It is limited to requests like those that netCDF-C 4.10.1 was seen to send: no `Accept-Encoding`, and `Range` or no `User-Agent`.

**Test.** `test_netcdf3_reader_gets_no_error_body_as_values`. It causes the error by a revocation, so the old code already fails before the read. The original script passes with an expiry and with an outage.

**Cost and limits.** `curl --range` on a signed URL also gets the incomplete error. A proxy that adds `Accept-Encoding`, or sends an error page of its own, still gives netCDF-C a complete body. The gateway cannot affect the second case, and neither was run.
