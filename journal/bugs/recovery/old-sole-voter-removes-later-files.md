# An old copy of a sole voter removed the paths of later files

**Found by** a review of the reconciliation, which had introduced it.

**Symptom.** A volume snapshot of a recovered log group's only voter started while one later voter was lost and the other was down. All files created since the snapshot lost their paths.

**Cause.** A sole voter counted as the survivor of a recovery if any host of its group was lost. The copy also added a new voter, and could then accept writes.

**Fix.** After a start, a sole voter is reconciled and grows only once each host in the root group's latest map is lost, or reports no other membership since the recovery
(`Replica::require_newest_copy`). A recovery raises the term by a million, which tells an older survivor from a later voter.

**Options that fail.** Waiting for a second voter proves nothing, because the copy supplies that voter's state. A record of the growth in the root group would refuse a genuine
sole voter that restarts between the record and the growth.

**Cost.** A sole voter that restarts serves nothing while another host of its group is down and not lost.

**Test.** `an_old_copy_of_a_sole_voter_removes_no_file_while_a_later_voter_is_lost`.
