# Removed files of a tag looked absent to a restricted token

**Found by** an independent test of directory tags and restricted tokens.

**Symptom.** While the namespace changed, 2 to 4% of the pins gave `NotFound`, and Zarr returned fill values.

**Cause.** A pin and a concurrent status both used the permissions with the higher revision. Those of the status name no readable version.

**Fix.** Each request is judged by its own confirmed answer. The merged one serves only the cache, and requests without a root majority.

**Cost.** None.

**Tests.** `a_removed_file_of_a_tag_stays_readable_while_the_namespace_changes`.
