# The gateway logged its private key

**Found by** an independent test of the gateway. With a PEM file that had lost its line breaks, the error held the whole key as decimal bytes.

**Cause.** The parser's error quotes the line, and was kept as the cause.

**Fix.** Only I/O errors are kept, for the certificate's file too, which may contain the key.

**Test.** `test_key_without_line_breaks_is_not_logged` fails without the fix, for both files. The original script passes once it waits for the current wording of the log message.

**Cost.** The error for a malformed PEM file no longer has the parser's details.
