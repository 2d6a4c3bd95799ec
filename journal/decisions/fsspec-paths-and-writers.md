# fsspec: moves, patterns and readable writers

The changes here fix wrong results. None was timed.

## Moves and patterns

fsspec's `mv` copies its sources and then expands the pattern again to remove them. With a concurrent producer it lost 38 of 200
files, and `mv("/d/*", "/d/archive/", recursive=True)` lost all. `rm("/run[1]")` removed `run1`.

| Option | Result |
|---|---|
| Copy, then remove only the copied paths | Not built. It still loses tags, and a write between both steps |
| Select once, check for conflicts, rename | Chosen. The producer's 200 files all remain |
| A path that exists is not a pattern | Chosen, but not sufficient: libraries remove paths that may be absent, and `run[1]` then selects `run1` |
| Also no character classes in `rm` and `mv` | Chosen. A caller who meant one gets `FileNotFoundError` |

A wrong guess: that `copy`, `get` and `put` could lay out the matches of a pattern as `cp` does. 12 cases of fsspec's own test suite
require that a directory which is the only match loses its name. They keep that rule, and `mv` keeps the name.

## Reading from a writer

h5py truncates the file that it writes, and reads back chunks that it updates. A transaction can do neither.

| Option | Cost |
|---|---|
| Spool to a local file (not built) | Local space and a copy for every writer, although most never read |
| Read uncommitted pieces in the client (not built) | A second index and read path |
| Commit to a temporary file at the first read (chosen) | Nothing for a writer that never reads. Otherwise one commit per read of uncommitted data, and a second transfer if the path exists |

## The block cache

`blockcache::` mixed versions in three ways: large reads bypassed it, it fetched missing blocks through the path, and it kept blocks
from an earlier open. Clearing its block list does not work, because open readers share the list and fsspec merges it with the saved
one. A reader therefore labels the cache file with its version, and unlinks a file with another label.
