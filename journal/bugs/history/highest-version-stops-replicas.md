# A request for version 2^64 - 1 stopped every log replica

**Found by** an independent test of the protocol. A pin of that version on a removed file aborted all three nodes, and again
at each restart, because the command was in the log. A read of it, also through the gateway, aborted them once.

**Cause.** `TagTable::iter_names` computed `version.next()` for the end of a range, before anything had compared the number with
the file's versions.

**Fix.** The range has no computed end. No result changes, so the fix needs no feature level, and a log with the command replays.

**The same mistake elsewhere.** `extreme_values.rs` in the history tests sends seeded commands and queries whose numbers, durations
and names are at the limits of their types. Its namesake in the root's namespace tests does so with paths. Reading and testing gave:

- A truncation or restore that reused the sequence of a waiting lock or rank got `Pending`, and the leader then hit an
  `unreachable!` while planning its steps. The property test found this.
- Selectors, tag names, inline data and client descriptions of up to 64 MiB were logged before their validation, and the stored error
  for a name with `*` contained the whole name. `Command::check_limits` now runs on the leader first.
- Overlapping ranges of settled sequences each scanned up to 4,096 results, with no limit on their number (from reading). The leader
  now requires at most 1,048,576 ascending ranges, and the client sends no more at once.

**Tests.** `highest_version_of_a_removed_file_is_not_found` and the history property test fail without the fix.
`oversized_selector_is_refused_before_it_is_logged` covers the leader's check. The older test that mutates one byte of valid commands
had missed the overflow.

**Cost.** A few comparisons per command on the leader; not measured.
