# netCDF-C returned an error's body as values

**Found by** an independent test of the gateway. After a signed URL had expired, or in an outage, a netCDF-3 variable read as the bytes `{"error":"the UR`.

**Cause.** `execute` in netCDF-C's `libdispatch/dhttp.c` fails only if libcurl does, and `httpio_get` in `libsrc/httpio.c` checks the length only by an assertion. An empty body would therefore pass too.

**Fix.** Such an error announces one byte more than it sends, and closes the connection, so libcurl fails. Doing that for every signed URL would have turned each 401, 410 and 416 into an exception of `requests`. It is limited to requests like those that netCDF-C 4.10.1 was seen to send: `Range`, no `Accept-Encoding` and no `User-Agent`. Two of the three suffice, because a proxy may change one.

**Test.** `test_netcdf3_reader_gets_no_error_body_as_values`. It causes the error by a revocation, so the old code already fails before the read. The original script passes with an expiry and with an outage.

**Cost and limits.** `curl --range` on a signed URL also gets the incomplete error. A proxy that sends an error page of its own still gives netCDF-C a complete body. That request never reaches the gateway, so no fix is possible here. `test_netcdf3_reader_gets_no_error_page_of_a_proxy_as_values` is expected to fail.

Debian 12's `ncdump` fails on every `#mode=bytes` URL with `No such file or directory`. Its libnetcdf 4.9.0 has no `nc_http` symbols, so it lacks byte-range support. netCDF4 for Python read the same URLs.
