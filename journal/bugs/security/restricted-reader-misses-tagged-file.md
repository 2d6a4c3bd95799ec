# Removed files of a tag looked absent to a restricted token

**Found by** an independent test of directory tags and restricted tokens.

**Symptom.** While the namespace changed, 2 to 4% of the pins gave `NotFound`, and Zarr returned fill values.

**Cause.** A pin and a concurrent status both used the permissions with the higher revision. Those of the status name no readable version.

**Fix.** Each request is judged by its own confirmed answer. The merged one serves only the cache, and requests without a root majority.

**Cost.** None.

**Tests.** `a_newer_answer_about_the_status_denies_no_confirmed_read_of_a_tagged_version`. A simulated cluster with 16 writers passed without the fix, so it is no test of it.
