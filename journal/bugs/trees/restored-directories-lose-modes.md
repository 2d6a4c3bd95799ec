# A restoration made private directories readable

**Found by.** An independent test of directory tags and the trash.

**Symptom.** `trash restore --to`, and `restore DIRECTORY@TAG/private/FILE`, created a directory of mode 700 with mode 755 and no owner.

**Cause.** The trash applied the former modes only at the former path, and a tree restore left the parents of its top to the default creation.

**Fix.** The client states how many parents correspond to former ones, which includes the renamed top. Comparing names on the server could not tell that top from a new parent. A tree restore creates the missing parents from the tag.

**Cost.** A tree restore of a nested entry makes one more lookup. Clients of format version 4 keep the old behavior.

**Test.** `a_restoration_at_another_path_keeps_the_modes_and_owners_of_its_directories`.
