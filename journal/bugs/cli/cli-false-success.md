# `get`, `upgrade` and `token create` exited with 0 without their effect, or refused a pipe

**Found by** independent tests of the operator's tools. The previous release has all four.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `get PATH -` exited with 0 when its receiver died, which left a truncated backup | It ran `read`, which accepts `EPIPE` for `head` | `get` exits with 1 | `closed_output_fails_a_get` |
| `upgrade --redundancy replicated` left `auto` on a cluster that already had the format | The value traveled only in the upgrade request | It changes the setting | `upgrade_of_a_current_cluster_sets_the_redundancy` |
| `token create` failed with `--config <(...)` | It read the configuration a second time | It uses the client's copy | `token_is_created_with_a_configuration_from_a_pipe` |
| `token create` exited with 0 if its output was closed, and the token stayed valid | `EPIPE` counted as success, and Rust ignores `EBADF` | It refuses a closed output, and fails after `EPIPE` | `token_that_cannot_be_printed_is_an_error` |

Each test fails without its fix.

**Cost.** `get PATH - | head` now fails under `pipefail`; `read` does not.
