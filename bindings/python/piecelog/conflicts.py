"""Refuses a move or copy of several paths in which one step would undo or corrupt another.

Symbolic and hard links give an entry or a file several paths, so their text is not enough.
"""

from __future__ import annotations

import os
import posixpath
from collections.abc import Callable, Collection, Hashable, Iterable
from pathlib import PurePosixPath
from typing import NamedTuple

import piecelog

# The limit of the servers, and of Linux.
MAX_FOLLOWED_LINK_COUNT = 40


class ResolvedPath(NamedTuple):
    path: str
    dependencies: Collection[str]
    """The directories and links that lead to `path`."""


def list_ancestors(path: str) -> list[str]:
    return [str(parent) for parent in PurePosixPath(path).parents]


def _resolve_text(path: str) -> ResolvedPath:
    return ResolvedPath(path, list_ancestors(path))


class LinkResolver:
    """Resolves the parents of paths, with one request for each distinct directory or link."""

    def __init__(self, client: piecelog.Client) -> None:
        self._client = client
        self._link_targets: dict[str, str | None] = {"/": None}
        self.missing_paths: set[str] = set()

    def resolve_entry(self, path: str) -> ResolvedPath:
        """Return the entry `path` itself, also if it is a link."""
        parent, name = posixpath.split(path)
        directory, dependencies = self.resolve_path(parent)
        return ResolvedPath(posixpath.join(directory, name), dependencies)

    def resolve_path(self, path: str) -> ResolvedPath:
        """Return the entry that `path` leads to, which need not exist."""
        names, directory, dependencies, link_count = path.split("/")[::-1], "/", {"/"}, 0
        while names:
            child = posixpath.normpath(posixpath.join(directory, names.pop()))
            dependencies.add(child)
            target = self._find_link_target(child)
            if target is None or target.startswith("/") or link_count == MAX_FOLLOWED_LINK_COUNT:
                directory = child
            else:
                link_count += 1
                names += target.split("/")[::-1]
        return ResolvedPath(directory, dependencies)

    def _find_link_target(self, path: str) -> str | None:
        if posixpath.dirname(path) in self.missing_paths:
            self.missing_paths.add(path)
        elif path not in self._link_targets:
            self._link_targets[path] = None
            try:
                self._link_targets[path] = self._client.read_link(path)
            except (FileNotFoundError, NotADirectoryError, piecelog.VersionExpiredError):
                self.missing_paths.add(path)
            except piecelog.InvalidArgumentError:
                pass
        return self._link_targets.get(path)


def reject_conflicts(
    pairs: Iterable[tuple[str, str]],
    is_one_file_system: bool,
    resolve_path: Callable[[str], ResolvedPath] = _resolve_text,
) -> None:
    """Fail if a target of `pairs` would overwrite another one, or a source that is still needed."""
    targets: set[str] = set()
    target_dependencies: set[str] = set()

    def overlaps_target(entry: ResolvedPath) -> bool:
        path, dependencies = entry
        return path in target_dependencies or not targets.isdisjoint([path, *dependencies])

    for source, target in pairs:
        source_entry, target_entry = resolve_path(source), resolve_path(target)
        if is_one_file_system and source_entry.path == target_entry.path:
            raise piecelog.InvalidArgumentError(f"source and target are the same file {source!r}")
        if overlaps_target(target_entry):
            raise _describe_shared_target(source, target)
        targets.add(target_entry.path)
        target_dependencies.update(target_entry.dependencies)
        if is_one_file_system and overlaps_target(source_entry):
            raise _describe_overwritten_source(source)


def reject_aliases(
    pairs: list[tuple[str, str]],
    source_client: piecelog.Client | None,
    target_client: piecelog.Client | None,
) -> None:
    """Like `reject_conflicts`, for copies into the files that the targets lead to.

    A client of `None` stands for the local file system.
    """
    if len(pairs) < 2:
        return
    target_ids = _identify_files([target for _, target in pairs], target_client)
    has_existing_target = any(not isinstance(target_id, str) for target_id in target_ids)
    if len(set(target_ids)) == len(pairs) and not (
        has_existing_target and source_client is target_client
    ):
        return
    source_ids = _identify_files([source for source, _ in pairs], source_client)
    # The file whose content each written file has.
    origin_ids: dict[Hashable, Hashable] = {}
    for (source, target), source_id, target_id in zip(pairs, source_ids, target_ids, strict=True):
        if source_client is target_client and origin_ids.get(source_id, source_id) != source_id:
            raise _describe_overwritten_source(source)
        if origin_ids.setdefault(target_id, source_id) != source_id:
            raise _describe_shared_target(source, target)


def _identify_files(paths: list[str], client: piecelog.Client | None) -> list[Hashable]:
    """Return the ID of each existing file, and of any other path its text without links."""
    if client is None:
        return [_identify_local_file(path) for path in paths]
    resolver = LinkResolver(client)
    entries = [resolver.resolve_entry(path).path for path in paths]
    candidates = [path for path in entries if posixpath.dirname(path) not in resolver.missing_paths]
    file_ids = {path: file_id for path, file_id, _ in client._stat_files(candidates)}
    # A path without a file can be a link to a file that an earlier copy creates.
    return [
        file_ids[path] if path in file_ids else resolver.resolve_path(path).path for path in entries
    ]


def _identify_local_file(path: str) -> Hashable:
    try:
        status = os.stat(path)
    except OSError:
        return os.path.realpath(path)
    return status.st_dev, status.st_ino


def _describe_shared_target(source: str, target: str) -> piecelog.InvalidArgumentError:
    return piecelog.InvalidArgumentError(
        f"target {target!r} of {source!r} overlaps the target of another source"
    )


def _describe_overwritten_source(source: str) -> piecelog.InvalidArgumentError:
    return piecelog.InvalidArgumentError(f"source {source!r} overlaps a target")
