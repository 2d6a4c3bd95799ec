# Two race tests of the mount rejected a correct `ENOENT`

**Found by** CI, in which `test_removal_refuses_another_type_of_entry_that_takes_the_name` failed once at 512ded0.

**Symptom.** `unlink` on the mount raised `FileNotFoundError` in the test's first thread.

**Cause.** The test was wrong. It stops the mount, removes an entry and creates another with its name, and assumed that the
mount sees nothing between those steps. But SIGSTOP is asynchronous, and a request that has been sent takes effect
during the pause. The name is then really absent, so `ENOENT` is the right answer.
`test_running_call_by_absolute_path_applies_once_if_its_directory_is_replaced` made the same assumption.

**Fix.** Both tests accept `ENOENT` from a call that ends after the replacement has started, and from no other. Their final assertions
are unchanged, and a creation that reports `ENOENT` must have created nothing. Waiting for the mount's state `T` would not help,
because it does not recall requests.

An independent review mutated the mount, and both tests still detect their original bugs. The second no longer detects `ENOENT` from a failed
precondition, which it did in 1 of 2 runs. Four cases of `test_running_call_does_not_use_a_directory_that_takes_its_path` detect that.

**Test.** Runs of the three cases on a loaded machine:

| Variant | Failures before | Failures after |
|---|---|---|
| As in CI | 1 of 225 | 0 of 359 |
| The mount keeps running, and the directory is absent for 20 ms more | 6 of 6 | 0 of 72 |

The nine cases of `test_running_call_does_not_use_a_directory_that_takes_its_path` pass the second variant unchanged (18 runs),
because their calls start from a descriptor.

**Cost.** None: only tests changed.
