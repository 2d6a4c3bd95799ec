# The first pass after an upgrade moves tags to `NAME.~1~`

Found by an independent test of backups.

**Symptom.** If all versions in a backup of fac6fc10 had expired at the source, their tags moved to other paths.

**Cause.** With no version to compare, the pass assumed another formation, and took a new scope.

**Fix.** The scope stays if a copied file still has its inode ID at its path. Otherwise the pass warns. Always keeping the scope would let the later files of a new formation repeat the identities of copies.

**Test.** `test_tags_keep_their_paths_after_the_copied_versions_expire`.
