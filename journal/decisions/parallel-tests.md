# Running the tests in parallel

## Problem

`scripts/test` took 35 minutes on 32 cores. Lint, nextest and a serial pytest ran in sequence, the product was compiled three times,
and each simulator test ran up to 20 seeds in sequence.

## Options

| Question | Choice | Rejected |
|---|---|---|
| One set of features | Every Cargo command selects the workspace and a test. The script installs the Python module and the C library from that build | A workspace-hack crate would add the features of test dependencies to releases. `scripts/test-installation` still covers `maturin` and the Makefile's own build |
| Load on tests with real-time limits | Two nextest runs: tests with a simulated clock on all cores at a low priority, the others on half of them | A nextest test group has a fixed size, which cannot follow the core count |
| pytest's scheduler | `loadgroup`, on half of the cores | With `load`, each worker that gets a test of `test_interfaces.py` records its own history, for 30 to 90 s |
| Few cores | Below eight, the jobs run in sequence | |

## Measurements

One run on 32 cores that other builds shared, at a load average of up to 150. The real-time tests include no CPU time of detached nodes.

| Job | Wall time | CPU time | Longest test |
|---|---|---|---|
| Build of all targets from nothing | 232 s | 56 min | |
| Linters | 68 s | 12 min | |
| 932 simulated Rust tests | 541 s | 39 min | 541 s, a search for a seed that fails |
| 425 real-time Rust tests | 200 s | 7 min | 126 s |
| 1,042 Python tests | 308 s | 9 min | 93 s |

That is about 125 core-minutes in all. A second run took 18 minutes at a load average of up to 270. No run had an idle machine.

## Pitfalls

- Linux allows a user 128 fanotify groups by default. Sixteen workers, beside other runs, exceeded that, and opens on the mounts failed with `EPERM`.
  The number of workers now follows the limit, which gives ten.
- A Python test that hung in a lock call blocked the run without any output, so each has a timeout of 600 s, like the Rust tests.
- Bash ignores SIGINT in background jobs, and the tests inherit that. The script restores the default.
- If the shell that started the tests exits meanwhile, a process that a test has stopped gets SIGHUP, and the test fails.
