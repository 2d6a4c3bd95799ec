# A restored directory admitted its group

**Symptom.** A private directory whose ACL named one further user returned from the trash with the mode 0770, so its whole group could read and write it.

**Cause.** With an ACL, the group bits of the mode are the mask. The restoration kept them and dropped the ACL.

**Fix.** Such a directory returns without permissions for its group and for others, which is the rule that already decided who may see its removed files.

**Test.** `a_directory_that_is_restored_without_its_acl_admits_no_further_user`.
