# Every grant waited for all log groups and for all other grants

**Found by** a review of the design, and an independent test at the limits. With 500 nearly empty quotas, a third of the first appends timed out. Appends near several full quotas did too.

**Cause.** The root leader stored nothing, so each grant first logged a read in every log group, under one mutex. Any `quota set` revoked the allowances of all quotas.

**Fix.** The leader keeps a ledger with an upper bound of each account. A grant that fits costs one command in the requesting group, which all waiting grants of that group share.
One that does not fit revokes allowances only in its quota, and only in groups that have bytes there. `quota set` revokes only where the bounds exceed a limit.
A log leader asks for each account independently, and lists the growths, so that a partial grant reserves only what some request can use.

Below format version 5, a command carries one grant, which sets the allowance. The ledger counts it as an addition, which is an upper bound, so one implementation serves both formats.
The refusal for a missing allowance is the text of format 4, because a relay hides which release a client runs.

**Rejected.** A ledger in the replicated state would cost a root commit per grant, and need the volatile one for format 4 and after a recovery anyway.
A lock per quota would make hundreds of quotas below one outer quota serial again.

**Cost.** A new root leader must reach every log group once before it grants under a limit of bytes. It does so at its start. Each batch of requests sums all accounts.

**Tests.** The model in `crates/root-service/src/quotas/model_tests.rs`, `no_append_times_out_while_one_client_fills_many_quotas`, `the_first_appends_in_many_quotas_do_not_wait_for_each_other`,
the simulator's episode `quotas` and `piecelog-faults run --quotas`.
