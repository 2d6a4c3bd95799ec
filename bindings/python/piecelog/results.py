"""The values that operations return. Sizes are in bytes, and times and durations in seconds."""

from typing import NamedTuple


class ReadResult(NamedTuple):
    version: int
    data: bytes


class AppendResult(NamedTuple):
    version: int
    offset: int


class FileStatus(NamedTuple):
    version: int
    size: int
    oldest_contiguous_version: int
    """Every version from this one to `version` is retained."""
    modified_time: float


class DirectoryEntry(NamedTuple):
    name: str
    is_directory: bool


class Tag(NamedTuple):
    name: str
    version: int
    ttl: float | None
    """The time until the tag expires."""


class TreeDifference(NamedTuple):
    path: str
    change: str
    """One of added, removed and modified."""


class VersionSummary(NamedTuple):
    version: int
    kind: str
    """One of create, write, append, truncate, replace, restore and clone."""
    size: int
    written_bytes: int
    commit_time: float
    tags: list[str]


class RetentionPolicy(NamedTuple):
    window: float
    """A version is retained for this long after it is superseded."""
    history_bytes: int
    """A version stays up to 24 hours while fewer bytes than this have been written since."""


class TrashEntry(NamedTuple):
    path: str
    """The path that the file had at its removal."""
    file_id: int
    size: int
    tag_count: int
    removal_time: float
    ttl: float
    """The time until the file is deleted."""


class TrashPolicy(NamedTuple):
    retention: float
    all_files: bool
    """Whether the trash also keeps files without tags."""


class Quota(NamedTuple):
    path: str
    used_bytes: int
    max_bytes: int | None
    file_count: int
    max_files: int | None
