"""Client for piecelog, a distributed file store in which every write is a version."""

from functools import cache
from pathlib import Path

from piecelog._native import VERSION, Client, File, Snapshot, Transaction, connect
from piecelog.errors import (
    AlreadyExistsError,
    ConflictError,
    CorruptionError,
    DirectoryNotEmptyError,
    Error,
    FencedError,
    InvalidArgumentError,
    IsADirectoryError,
    NoSpaceError,
    NotADirectoryError,
    NotFoundError,
    OutcomeUnknownError,
    PermissionDeniedError,
    UnavailableError,
    VersionExpiredError,
    VersionNotFoundError,
    WaitTimeoutError,
)
from piecelog.results import (
    AppendResult,
    DirectoryEntry,
    FileStatus,
    ReadResult,
    RetentionPolicy,
    Tag,
    VersionSummary,
)

__all__ = [
    "AlreadyExistsError",
    "AppendResult",
    "Client",
    "ConflictError",
    "CorruptionError",
    "DirectoryEntry",
    "DirectoryNotEmptyError",
    "Error",
    "FencedError",
    "File",
    "FileStatus",
    "InvalidArgumentError",
    "IsADirectoryError",
    "NoSpaceError",
    "NotADirectoryError",
    "NotFoundError",
    "OutcomeUnknownError",
    "PermissionDeniedError",
    "ReadResult",
    "RetentionPolicy",
    "Snapshot",
    "Tag",
    "Transaction",
    "UnavailableError",
    "VersionExpiredError",
    "VersionNotFoundError",
    "VersionSummary",
    "WaitTimeoutError",
    "connect",
]
__version__ = VERSION


@cache
def _connect_shared(config: Path, timeout: float) -> Client:
    """Return the client that all unpickled objects with these arguments share."""
    return connect(config, timeout)
