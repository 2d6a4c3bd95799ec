# `init` accepted addresses that no machine can reach

**Found by** a review of the code.

**Symptom.** `::1`, `0.0.0.0` and `HOST:0` were accepted. `init --add` also ignored `--redundancy` and `--max-index-size`.

**Cause.** Nothing checked them.

**Fix.** `init` refuses them.

**Tests.** `node_keys_are_parsed` covers the addresses.

**Cost.** None.
