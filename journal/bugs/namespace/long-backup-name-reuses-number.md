# The newest backup of a long name could have the lowest number

**Found by** an independent test of the core, with a name of over 251 bytes whose first backup had been removed.

**Cause.** The search for the highest number in use took the full name, although backups have a shortened one.

**Fix.** From feature level 3, it also takes each shortened name.

**Test.** `a_shortened_backup_name_follows_the_highest_number_from_feature_level_3`, which also checks the old result at level 2.

**Cost.** Up to ten more range scans for such a name.
