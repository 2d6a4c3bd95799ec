# The originals of a copied majority elected a second leader

**Found by** an independent test of the fixes to membership.

**Symptom.** Two nodes moved together as copies. After a power loss, the old machines booted before the third node, and one version number got two contents.

**Cause.** A regression of [K19's fix](bug-k19-majority-address-change.md). Before it, the move never completed.

**Fix.** The file `addresses` records the ctime of the directory's lock file. A file-level copy takes no part in the exchange of addresses until an operator deletes that record. Announcements to former addresses were rejected, because the originals may boot first.

**Tests.** `a_copied_majority_waits_until_the_operator_has_erased_its_originals`.

**Cost.** One manual step when a majority moves by copying.

**Limit.** A block-level clone equals a moved disk in every byte, so it passes.
