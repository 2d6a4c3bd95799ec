"""One resolution of a directory tag."""

from __future__ import annotations

import builtins
from dataclasses import dataclass, field
from typing import Any

from piecelog._native import Client, Snapshot
from piecelog.results import DirectoryEntry, FileStatus, TreeDifference


@dataclass(frozen=True)
class Tree:
    """The tree of one directory tag, whatever tags follow. Paths are relative to its directory.

    It holds no resources, and survives a rename of the directory. Once the tag has ended, calls
    raise `VersionExpiredError`.
    """

    client: Client
    directory: str
    name: str
    version: int
    path: str
    """`DIRECTORY@VERSION`, without links, which names this tree in fsspec, the mount and all other
    clients."""
    _directory_id: int = field(repr=False)

    def __setstate__(self, state: dict[str, Any]) -> None:
        if "_directory_id" not in state:
            # A pickle of format version 4 has only the path of the directory.
            tree = state["client"].open_tree(state["directory"], state["version"])
            state = {**vars(tree), **state}
        vars(self).update(state)

    @property
    def _key(self) -> tuple[int, int]:
        return self._directory_id, self.version

    def pin(self, path: str) -> Snapshot:
        """Pin a file, which then stays readable even after the end of the tag."""
        return self.client._pin_in_tree(self._key, path, f"{self.path}/{path}")

    def stat(self, path: str) -> FileStatus:
        return self.client._stat_in_tree(self._key, path)

    def list(self, path: str = "") -> builtins.list[DirectoryEntry]:
        return self.client._list_in_tree(self._key, path)

    def diff(self, new_path: str | None = None) -> builtins.list[TreeDifference]:
        """Compare with a tagged or live directory. The default is the live one of this tree."""
        differences = self.client._diff_tree(self._key, new_path)
        return [TreeDifference(*difference) for difference in differences]

    def clone(self, target_path: str) -> None:
        """Create a directory with the entries of this tree, without copying data."""
        self.client._clone_tree(self._key, target_path)

    def restore(self, fence: bool = False) -> None:
        """Make the live directory equal to this tree. Its other files go to the trash."""
        self.client._restore_tree(self._key, fence)
