"""Decides whether the `close` of a writer is part of the cleanup after a failure.

Libraries close their output in `finally` and `__exit__`, and pass no exception to it. The rule is
that `close` discards the file while an exception that was raised after the open is being handled.
"""

import sys
from types import TracebackType
from typing import NoReturn

import piecelog


class CloseGuard:
    """Is created when a writer is opened."""

    def __init__(self) -> None:
        # Raising an exception object again replaces its traceback.
        self._earlier_exceptions: dict[int, tuple[BaseException, TracebackType | None]] = {}
        exception = sys.exception()
        while exception is not None and id(exception) not in self._earlier_exceptions:
            self._earlier_exceptions[id(exception)] = (exception, exception.__traceback__)
            exception = exception.__context__

    def find_new_exception(self) -> BaseException | None:
        """Return the exception that is being handled, if it was raised after the open."""
        exception = sys.exception()
        earlier = self._earlier_exceptions.get(id(exception))
        return None if earlier and earlier[0].__traceback__ is earlier[1] else exception


def raise_after_discard(exception: BaseException, path: str) -> NoReturn:
    """Fail a `close` that has discarded `path`, because a normal return would claim a commit.

    `exception` itself is raised, so that a `finally` clause does not change what its callers catch.
    """
    message = (
        f"piecelog discarded the data written to {path!r}, because the file was closed during "
        f"{type(exception).__name__}; to keep the data, call commit() before close()"
    )
    is_successful_exit = isinstance(exception, SystemExit) and not exception.code
    if is_successful_exit or isinstance(exception, GeneratorExit | StopIteration):
        # Python takes these exceptions for a normal end, and would not report the note.
        raise piecelog.InvalidArgumentError(message)
    exception.add_note(message)
    raise exception
