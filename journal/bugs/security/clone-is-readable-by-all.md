# The clone of a private file had the mode 644

**Found by** an independent comparison with other file systems.

**Symptom.** Every user of a mount could read the clone of a file with the mode 600.

**Cause.** `CloneFile` without a mode used the default.

**Fix.** The root leader fills in the owner and the permission bits of the live source, or of its newest tagged entry, so older clients get them too. With an ACL, only the owner's bits remain. If the clone gets another group, its group and the others get only the bits that both had. A source that only a pin keeps gives 600.

**Cost.** One quorum check for each clone, and for a deleted source a search of the trees.

**Tests.** `a_clone_admits_nobody_whom_its_source_refuses`.
