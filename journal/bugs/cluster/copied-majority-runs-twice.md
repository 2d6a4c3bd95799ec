# The originals of a copied majority elected a second leader

**Found by** an independent test of the fixes to membership.

**Symptom.** Two nodes moved together as copies. After a power loss, the old machines booted before the third node, and one version number got two contents.

**Cause.** A regression of [K19's fix](majority-address-change.md). Before it, the move never completed.

**Fix.** The file `addresses` records the ctime of the directory's lock file. A file-level copy takes no part in the exchange of addresses until an operator deletes that record. Announcements to former addresses were rejected, because the originals may boot first.

**Tests.** `a_copied_majority_waits_until_the_operator_has_erased_its_originals`.

**Cost.** One manual step when a majority moves by copying.

**Two gaps** were found by an independent test of the operator's tools, each with the same loss:

- A copy that started once with its old address recorded its own ctime as the original's. It now does so only once a root leader has accepted it.
- A directory of the previous release has no record, which counted as the operator's deletion. Before format version 3, the ctime in the
  generation files, which that release has too, now marks it as a copy.

`a_copied_majority_waits_although_it_first_started_with_its_old_addresses` and `a_copied_majority_of_a_release_without_address_records_waits` fail without these changes.

**Limit.** A block-level clone equals a moved disk in every byte, so it passes:
`the_originals_of_a_majority_of_block_level_clones_elect_no_leader` is expected to fail.
