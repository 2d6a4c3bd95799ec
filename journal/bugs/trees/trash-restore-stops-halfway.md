# `trash restore` stopped halfway with exit code 1

**Found by.** An independent test of directory tags and the trash.

**Symptom.** One file in place of a former directory ended the restoration of 300 others, after some of them had returned.

**Cause.** Only two error kinds were skipped. Any other was returned unchanged, and dropped the running requests.

**Fix.** Every request completes, and only a timeout stops further ones. A taken path is skipped. Any other failure gives `OutcomeUnknown` once something has changed, also a denial, and also in `trash empty`.

**Cost.** A program that caught `PermissionDeniedError` from a partial restoration gets it only when it repeats the call.

**Test.** `a_restoration_continues_after_a_failed_file_and_reports_its_changes`.
