# K70: `fsck` and the scrubber verified the page cache

**Found by** an independent test of the storage nodes.

**Symptom.** A corrupt sector passed while its page was cached.

**Fix.** Verification opens the file by name, with `O_DIRECT`. Only such a read clears the mark of a corrupt piece. Evicting the
pages was rejected without a trial: it destroys a good copy and the cache of hot data.

**Test.** `verification_finds_all_damage_below_the_page_cache_that_a_reboot_would`, on a simulated disk that can now corrupt only
the medium.

**Cost.** Each verified piece takes an `open` and one or two disk reads. That was not timed.
