# A killed sync empties the manifest of an S3 archive

**Symptom.** One of four runs of `test_readers_see_whole_versions_while_passes_are_killed` ended with "the manifest is invalid". The archive was then unusable.

**Cause.** The process was killed between the headers and the body of the manifest's upload. SeaweedFS 4.18 stores such a request as an empty object, despite its
`Content-Length`. It refuses a body that ends later.

**Fix.** The upload has a `Content-MD5`. That server ignored `x-amz-checksum-sha256` and `x-amz-content-sha256` when a proxy added them to the presigned request. Other objects need no such header, because
no manifest names one before its upload has succeeded.

**Test.** `test_truncated_upload_does_not_replace_the_manifest`.
