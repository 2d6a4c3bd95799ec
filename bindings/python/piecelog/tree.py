"""One resolution of a directory tag."""

from __future__ import annotations

import builtins
from dataclasses import dataclass

from piecelog._native import Client, Snapshot
from piecelog.results import DirectoryEntry, FileStatus, TreeDifference


@dataclass(frozen=True)
class Tree:
    """The tree of one directory tag, whatever tags follow. Paths are relative to its directory.

    It holds no resources. Once the tag has ended, calls raise `VersionExpiredError`.
    """

    client: Client
    directory: str
    name: str
    version: int

    @property
    def path(self) -> str:
        """`DIRECTORY@VERSION`, which names this tree in fsspec, the mount and all other clients."""
        return f"{self.directory.rstrip('/') or '/'}@{self.version}"

    def pin(self, path: str) -> Snapshot:
        """Pin a file, which then stays readable even after the end of the tag."""
        return self.client.pin(f"{self.path}/{path}")

    def stat(self, path: str) -> FileStatus:
        return self.client.stat(f"{self.path}/{path}")

    def list(self, path: str = "") -> builtins.list[DirectoryEntry]:
        return self.client.list(f"{self.path}/{path}")

    def diff(self, new_path: str | None = None) -> builtins.list[TreeDifference]:
        """Compare with a tagged or live directory. The default is the live one of this tree."""
        differences = self.client._diff_tree(self.path, new_path)
        return [TreeDifference(*difference) for difference in differences]

    def clone(self, target_path: str) -> None:
        """Create a directory with the entries of this tree, without copying data."""
        self.client._clone_tree(self.path, target_path)

    def restore(self, fence: bool = False) -> None:
        """Make the live directory equal to this tree. Its other files go to the trash."""
        self.client._restore_tree(self.path, fence)
