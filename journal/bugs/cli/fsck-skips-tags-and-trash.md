# `fsck DIRECTORY` skipped its tags and its trash

**Found by** an independent test of backups.

**Symptom.** It reported no damage while a file of the directory's tag was unreadable. `fsck DIRECTORY@TAG` said that the path does not exist.

**Cause.** Only `fsck /` listed files without a path.

**Fix.** It also verifies the trash below the path, and the files in the tags above, at and below it, under those names.

**Cost.** Two requests for each directory, and a listing of each tag.

**Tests.** `fsck_of_a_directory_verifies_its_tags_and_its_trash`.
