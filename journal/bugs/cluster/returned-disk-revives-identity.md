# A disk that worked again revived a former identity

**Found by** an independent test of the operator's tools.

**Symptom.** A node had taken a new identity on its second disk. After a reboot, it started with the old one from its first disk, and the cluster lacked a majority.

**Cause.** The first directory with an identity was the main one.

**Fix.** Among several, the one with the newest cluster map is.

**Tests.** `a_disk_that_works_again_does_not_revive_its_identity`.

**Cost.** None.

**First attempt.** It compared only the maps' versions, so an identity that had never joined could hide the intact one. An independent test found that. The map must now list the identity (`an_identity_that_never_joined_does_not_hide_the_intact_one`).
