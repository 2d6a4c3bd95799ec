# Unknown callers could destroy data under `--allow-split-calls`

**Found by** a review of the manual. Both cases were reproduced.

**An asynchronous write with an invalid buffer removed another machine's append.** Linux then truncates to its cached size, with the same request as `ftruncate`.
A first guess was that only `O_DIRECT` descriptors do so, but the test failed without that flag too. The mount now refuses an unknown caller's truncation to exactly the
cached size if the file is larger. The first fix exempted locked files, because holders commonly empty a file that was empty when they opened it. A lock now
updates the cached sizes instead, at the cost of up to two requests. The tests are `test_invalid_buffer_of_an_unknown_caller_removes_no_data*`.

**Open: `RWF_APPEND` overwrites data.** The request carries only the descriptor's `O_APPEND`, so it equals an ordinary write at the cached size, which cannot be refused.
`test_append_flag_of_an_unknown_caller_overwrites_no_data` is expected to fail.

A narrower refusal was considered and not built: only a write at the cached size that would overwrite another writer's bytes. When ranks open an
empty file, rank 0 sends exactly that request if its first write overlaps the halo of rank 1, so the store's main use would fail.

Split calls, and the delayed durability of `--batch-writes`, are what those options ask for. Both are off by default.
