# An fsspec writer that is closed during an exception

**Problem.** pyarrow's `ParquetWriter`, pandas' `to_pickle` and any `finally: file.close()` replaced a good file with a partial one. The writer searched
the stack for `contextlib`, `codecs`, fsspec and pandas frames and for an opcode, and each other library needed another case.

**Rule.** `close` discards the data while an exception that was raised after the open is being handled. `commit()` overrides that.

That also matches `except EOFError: file.close()`, whose author expects a commit, so the discard must not be silent.

| After the discard, `close` | Result |
|---|---|
| Returns, perhaps with a warning | The program continues as if its data were saved |
| Raises its own error | In a `finally` clause it replaces the cause, so the caller's `except` no longer matches |
| Raises the current exception again, with a note | Chosen. A `finally` clause behaves as before, and a handler cannot continue unaware |

`StopIteration`, `GeneratorExit` and `sys.exit(0)` would end the program without a message, so `close` raises `InvalidArgumentError` for them.

**Limit.** A library that closes its file after the exception has been handled, on another thread or in a finalizer, still commits. pyarrow's `ParquetWriter`
does so in `__del__` if its caller uses neither `with` nor `close`. A finalizer cannot tell a failed program from one that relies on it, so a discard there would lose the data of the latter.
