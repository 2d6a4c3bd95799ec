# A tagged file had the permissions of the live one

**Found by** an independent test of directory tags and restricted tokens.

**Symptom.** A secret with the tagged mode 600 was readable once the live file had 644. A tagged file that had moved out of the token's paths was not.

**Cause.** The root group consulted the trees only for a file without a path.

**Fix.** It consults them for every file that the token cannot see. If only the live mode permits a read, lookups and listings show `DENIED_VERSION`, which covers older clients, the mount, clones and restores. Numbers can be guessed, so a log group also asks the holding trees before it reads, restores or tags a version that neither the history nor a file tag retains. Checking all trees at each first access to a file would have cost a scan for every file of every token. For a clone, the root leader asks the log group for those trees. While the history retains the version, `PATH@N` follows the live mode, like every version of the file.

**Cost.** For a token with a UID, one root query every 5 s for each such version, and two lookups for each tree of the log group. One more request for each of its clones.

**Tests.** `a_tagged_version_needs_its_tagged_mode_but_not_its_live_path`, `a_clone_request_for_a_guessed_version_needs_its_tagged_mode`, `test_all_clients_agree`.
