"""Exceptions. Every one except OutcomeUnknownError means that nothing was applied."""

import builtins


class Error(Exception):
    """The base class of all piecelog exceptions."""


class NotFoundError(Error, FileNotFoundError):
    """The path does not exist, or the file has been removed."""


class AlreadyExistsError(Error, FileExistsError):
    """The path or tag exists."""


class InvalidArgumentError(Error, ValueError):
    """An argument or the configuration is invalid, or exceeds a limit."""


class PermissionDeniedError(Error, PermissionError):
    """The token is invalid, or its role does not permit the operation."""


class VersionExpiredError(Error):
    """The version existed but is no longer retained."""


class VersionNotFoundError(Error):
    """The version or tag does not exist yet."""


class ConflictError(Error):
    """The condition of a write does not hold, or the ranks of a collective tag disagree."""


class FencedError(Error):
    """The file was opened before a fencing restore, or from a replica that lacked the restore."""


class NoSpaceError(Error):
    """The disks of the cluster are full, or a limit is reached."""


class QuotaExceededError(NoSpaceError):
    """The change would take a directory past its quota."""


class CrossQuotaError(InvalidArgumentError):
    """The two paths of a rename or a hard link have different quotas."""


class CorruptionError(Error):
    """No replica has an intact copy of the data."""


class UnavailableError(Error):
    """The operation did not complete within the timeout, and will never be applied."""


class OutcomeUnknownError(Error):
    """The operation takes effect whole or not at all, but the client cannot tell which."""


class WaitTimeoutError(Error, TimeoutError):
    """The awaited version, tag or rank did not appear within the timeout."""


class NotADirectoryError(Error, builtins.NotADirectoryError):
    """A component of the path is a file."""


class IsADirectoryError(Error, builtins.IsADirectoryError):
    """The operation needs a file, but the path is a directory."""


class DirectoryNotEmptyError(Error, OSError):
    """The directory cannot be removed or replaced, because it has entries."""
