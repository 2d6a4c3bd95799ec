# Reconciliation after a recovery

**Problem.** The root group and a log group each hold half of four facts: the holds of a directory tag, whether a file is in the trash, its quota account, and whether
its name has a history. `node recover` rolls one half back. A listed tag then lost its versions, a trashed file could be written, a quota missed files, and a listed path
gave `NotFound`. Only deletions were repeated, by the last step of the command. The options were compared by reasoning, and only the chosen ones were built.

## Which half prevails

| Option | Result |
|---|---|
| Whatever has ended in either half has ended | Needs no reversal of a release. But if the lost commands had moved a tag, it vanishes, although its earlier tree is usually intact |
| **The root group's half, and what the log group cannot match is lost** | Chosen. One direction for all four facts, and for both kinds of recovery |

A lost file could keep its name as a marker, but every program that walks its directory then fails, and so does each new tag. The audit log keeps the name instead.

## Races

| Option | Result |
|---|---|
| Compare while both groups serve, ordered by revisions | A version whose hold is missing can expire first, and each fact needs an order of its own |
| Reconcile in the command, as deletions were | An interrupted command, or a restored sole voter, is never reconciled. It had needed two special cases already |
| **The log group serves no file and expires nothing until the root leader has compared the two** | Chosen. The state machine defers the root group's other commands, so the copy of the namespace is exact |

The cost is that a recovered log group needs the root group before its first read, also after a restart of its only voter. The duration follows the number of files and of tagged entries, and
was not measured at scale. Each group decodes every tree once.

## Wrong guesses

- A lost version seemed to need no record, because a recovery skips its number. But a survivor keeps its uncommitted entries, whose numbers the majority may have given to other commits.
  The tag then served those bytes (`a_tag_does_not_serve_the_uncommitted_version_of_a_survivor`). Commit times tell the two apart, and the tree hides the number.
- An old copy of a sole voter would make the root group remove the names of all later files. The first guard required all other recorded voters to be lost, and blocked a recovery during a drain for ever.
  The second required one lost host, and [lost files](../bugs/recovery/old-sole-voter-removes-later-files.md). Now each other host must be lost or answer. As a side effect, such a copy no longer serves old versions while any node has a later map.

## Found by reading, in the same review

- Two recoveries from one copy skipped the same 64 log group IDs. The skip now grows with the epochs that the copy has missed, like that of file IDs.
- `ExpireHolder` removed a holder that had created a file after the leader's decision. The command now names the state that was silent, and a creation resets the timer.
