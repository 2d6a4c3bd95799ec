# The dashboard offered the live file on the page of a tagged one

**Found by** an independent test of the dashboard.

**Symptom.** The download had other bytes than `get`. After the removal of the live file, the page had only errors.

**Cause.** Each card sent the file's key, which overrides the tag.

**Fix.** The page of a tagged file has its summary, one download and the fragments of that version.

**Cost.** None.

**Tests.** `test_a_selected_version_is_downloaded`.
