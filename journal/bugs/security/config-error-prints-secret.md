# A configuration error printed a token

**Found by** an independent test of the operator's tools.

**Symptom.** A token under the wrong key appeared in the message.

**Cause.** The parser and the check of addresses quote the value.

**Fix.** Both replace every run of 32 or more base64 characters.

**Tests.** `an_error_omits_a_secret_under_the_wrong_key`.

**Cost.** None.
