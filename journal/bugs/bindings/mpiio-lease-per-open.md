# Each open left an uncharged lease for 24 hours

**Found by** an independent test of the limits.

**Symptom.** Each `MPI_File_open` raised the memory of the log nodes by 0.7 KB, outside `max_index_size`.

**Cause.** Each open had its own client, and an ended lease stays for its client's timeout.

**Fix.** The files of a process share one client, which `MPI_Finalize` closes. `CloseLease` cannot drop the results, because a mount that takes over closes the lease of its predecessor and then reads them.

**What remains:** each process leaves one uncharged lease per log group for 24 hours. Charging all ended leases in `count_other_bytes` was tried and undone: it stops no new lease, lets short clients block all writes, and contradicts seven tests that expect an empty index after the last removal.

**Cost.** A rank renews its leases between its opens too.

**Tests.** `test_opens_of_a_process_share_one_lease`. `ended_leases_are_charged_until_their_results_expire` is expected to fail.
