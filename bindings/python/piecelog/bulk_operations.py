"""The fsspec methods that take patterns or lists of paths.

The base methods expand a pattern more than once, and move by copying and removing. These select
their paths once, check them before the first change, and move by renaming.
"""

from __future__ import annotations

import posixpath
from contextlib import suppress
from typing import Any

from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.implementations.local import LocalFileSystem
from fsspec.spec import AbstractFileSystem
from fsspec.utils import stringify_path

import piecelog
from piecelog import paths
from piecelog.conflicts import LinkResolver, reject_conflicts


class BulkOperations(AbstractFileSystem):
    @property
    def client(self) -> piecelog.Client:
        raise NotImplementedError

    def glob(self, path: Any, maxdepth: int | None = None, **options: Any) -> Any:
        matches = paths.match_pattern(self, stringify_path(path), maxdepth)
        if matches is None:
            matches = {self._strip_protocol(path): self.info(path)} if self.exists(path) else {}
        if not options.get("withdirs", True):
            matches = {name: info for name, info in matches.items() if info["type"] == "file"}
        return matches if options.get("detail") else list(matches)

    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        on_error: str | None = None,
        **options: Any,
    ) -> None:
        sources, targets = paths.plan_copy(self, path1, self, path2, recursive, maxdepth)
        ignores_missing_source = recursive if on_error is None else on_error != "raise"
        for source, target in zip(sources, targets, strict=True):
            try:
                self.cp_file(source, target, **options)
            except FileNotFoundError:
                # The base method also ignores a target below a dangling link.
                if not ignores_missing_source or self.isfile(source) or self.isdir(source):
                    raise

    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        plan = paths.plan_copy(self, rpath, LocalFileSystem(), lpath, recursive, maxdepth)
        super().get(*plan, callback=callback, **options)

    def put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        plan = paths.plan_copy(LocalFileSystem(), lpath, self, rpath, recursive, maxdepth)
        super().put(*plan, callback=callback, **options)

    def mv(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """Rename each source, with its versions and tags. `recursive` merges directories."""
        self._reject_transaction("mv")
        pending = paths.pair_paths(
            self,
            path1,
            self,
            path2,
            recursive,
            maxdepth,
            literal_brackets=True,
            find_type=self._find_move_type,
        )[::-1]
        pairs: dict[tuple[str, str], None] = {}
        merged_directories: set[str] = set()
        only_source = self._strip_protocol(path1) if paths.is_single_path(path1) else None
        while pending:
            transfer = source, target, is_directory, depth, _ = pending.pop()
            if source == target and (source == only_source or not paths.is_single_path(path2)):
                continue
            can_merge = is_directory and source != target
            must_merge = can_merge and (
                depth is not None or (recursive and self._find_move_type(target) == "directory")
            )
            if must_merge and self._find_entry_kind(source) != "link":
                merged_directories.add(source)
                pending += paths.list_children(self, transfer, follows_links=False)
            else:
                pairs[source, target] = None
        reject_conflicts(pairs, is_one_file_system=True)
        if len(pairs) > 1:
            reject_conflicts(pairs, True, LinkResolver(self.client).resolve_entry)
        for source, target in pairs:
            if self._is_link_to(source, target):
                raise piecelog.InvalidArgumentError(
                    f"source {source!r} is a symbolic link to its target {target!r}"
                )
        for source, target in pairs:
            self.client.rename(source, target, replace=True)
        for directory in sorted(merged_directories, reverse=True):
            with suppress(piecelog.DirectoryNotEmptyError):
                self.rmdir(directory)

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        depth_by_path: dict[str, int | None] = {}
        arguments = paths.list_arguments(path)
        for argument in arguments:
            matches = paths.match_pattern(self, argument, maxdepth, literal_brackets=True)
            if matches is not None:
                depth_by_path |= dict.fromkeys(matches, paths.reduce_depth(maxdepth))
            elif not recursive or self._has_entry(self._strip_protocol(argument)):
                depth_by_path[self._strip_protocol(argument)] = maxdepth
        if arguments and not depth_by_path:
            raise paths.describe_missing_paths(path)
        if "/" in depth_by_path:
            raise piecelog.InvalidArgumentError(f"cannot remove {path!r}, the root directory")
        for selected_path, depth in sorted(depth_by_path.items(), reverse=True):
            self._remove_tree(selected_path, depth if recursive else 0)

    def _find_entry_kind(self, path: str) -> str | None:
        with suppress(FileNotFoundError, NotADirectoryError, piecelog.InvalidArgumentError):
            return self.client.get_entry_kind(path)
        return None

    def _find_move_type(self, path: str) -> str | None:
        """Return the `type` of `path`, which is "other" for a link to an ended tag or version."""
        try:
            entry_type: str | None = self._find_type(path)
        except piecelog.VersionExpiredError:
            if self._find_entry_kind(path) != "link":
                raise
            return "other"
        return entry_type

    def _has_entry(self, path: str) -> bool:
        """Unlike `exists`, return true for a link whose target is missing."""
        return self.exists(path) or self._find_entry_kind(path) is not None

    def _is_link_to(self, path: str, file_path: str) -> bool:
        if self._find_entry_kind(path) == "link" and self._find_entry_kind(file_path) == "file":
            with suppress(
                FileNotFoundError,
                IsADirectoryError,
                NotADirectoryError,
                piecelog.InvalidArgumentError,
            ):
                return self.client.open(path).id == self.client.open(file_path).id
        return False

    def _reject_transaction(self, method_name: str) -> None:
        if self._intrans:
            raise piecelog.InvalidArgumentError(
                f"a transaction cannot undo {method_name}; call it before or after the transaction"
            )

    def _remove_tree(self, path: str, maxdepth: int | None) -> None:
        """Remove `path` and `maxdepth` levels below it, including unfinished writes."""
        try:
            self.rm_file(path)
        except piecelog.DirectoryNotEmptyError:
            if maxdepth == 0:
                raise
            if maxdepth is None:
                self.client.remove_tree(path)
                return
            for entry in self.client.list(path):
                with suppress(FileNotFoundError):
                    child = posixpath.join(path, entry.name)
                    self._remove_tree(child, paths.reduce_depth(maxdepth))
            self.rmdir(path)
