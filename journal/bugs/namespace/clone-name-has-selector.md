# `clone PATH@TAG DIRECTORY/` put the selector in the name

**Found by** a review of the code.

**Symptom.** The clone was called `NAME@TAG`, and hid that version of any later `NAME`.

**Cause.** The target took the last component of the argument.

**Fix.** It takes the name of the source file.

**Tests.** `a_clone_keeps_the_name_and_a_download_keeps_the_mode`.

**Cost.** One more lookup. Clones of two versions into one directory need names of their own.
