# `node recover` could choose a diverged replica

**Found by** a review of the code.

**Symptom.** An old copy of a sole voter had a higher term than the later voter that it conflicted with. A recovery continued from the copy, and discarded the acknowledged writes of the other.

**Cause.** The choice compared only log positions, which mean nothing across histories.

**Fix.** The recovery is refused if the chosen replica has diverged and another survivor has one. The operator then names one of them as lost. Preferring the other would lose days of writes if that one is merely outdated.

**Cost.** One more decision for the operator in that case.

**Test.** The second half of `an_old_copy_of_a_sole_voter_removes_no_file_while_a_later_voter_is_lost`.
