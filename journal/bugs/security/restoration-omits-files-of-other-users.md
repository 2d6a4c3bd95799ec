# A restoration omits the files of other users

**Symptom.** `trash restore DIRECTORY` with a token that has a UID succeeded, but left the files of other users in the trash.

**Cause.** A removed file was visible only to its owner, or through its former directory. Once that was gone too, the listing omitted the file.

**Fix.** A removed directory counts with the mode that it had when the file was removed. A page of the listing says whether it omits files, and the call then restores
the others and fails. That flag covers only paths that the user could look up, because it would otherwise confirm guessed names in a private directory.

**Test.** `a_restoration_of_a_removed_directory_restores_or_reports_each_file_of_other_users`.
