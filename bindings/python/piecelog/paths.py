"""Expands the path arguments of fsspec methods, and pairs sources with targets.

fsspec treats every path with `*`, `?` or `[` as a pattern, so that `run[1]` selects `run1`. Here,
the part of a path that exists is never a pattern.
"""

from __future__ import annotations

import glob
import posixpath
import re
from collections.abc import Callable, Iterator
from itertools import compress
from os import PathLike
from typing import Any, NamedTuple

from fsspec.spec import AbstractFileSystem
from fsspec.utils import other_paths, stringify_path

import piecelog
from piecelog.conflicts import list_ancestors, reject_aliases, reject_conflicts

# Ends a recursive copy of a cycle, whose number of paths can grow exponentially with their depth.
MAX_NESTED_LINK_COUNT = 8


class Transfer(NamedTuple):
    """A file or directory to copy or move."""

    source: str
    target: str
    is_directory: bool
    maxdepth: int | None
    """The number of levels below a directory that are included. `None` includes all."""
    link_count: int = 0
    """The number of symbolic links to directories that the recursion has followed to `source`."""


def is_single_path(argument: Any) -> bool:
    return isinstance(argument, str | PathLike)


def list_arguments(argument: Any) -> list[str]:
    return [stringify_path(path) for path in ([argument] if is_single_path(argument) else argument)]


def find_literal_prefix(fs: AbstractFileSystem, path: str) -> str:
    """Return the leading components of `path` that exist or have no wildcards."""
    prefix: str = fs._strip_protocol(path)
    while glob.has_magic(prefix) and not fs.exists(prefix):
        prefix = posixpath.dirname(prefix)
    return prefix


def find_client(fs: AbstractFileSystem) -> piecelog.Client | None:
    client = getattr(fs, "client", None)
    return client if isinstance(client, piecelog.Client) else None


def resolve_tag_pattern(fs: AbstractFileSystem, path: str) -> str:
    """Replace the pattern in `DIRECTORY@PATTERN/PATH` with a version, which all files then share."""
    if (client := find_client(fs)) is None:
        return path
    match = re.fullmatch(r"(.*)@([^/@]*\*[^/@]*)(/.*)?", client._expand_path(path))
    if not match or not fs.exists(path):
        return path
    directory, pattern, suffix = match.groups("")
    if client._find_tagged_entries(f"{directory}@{pattern}", False) is None:
        return path
    return client.open_tree(directory, pattern).path + suffix


def match_pattern(
    fs: AbstractFileSystem, path: str, maxdepth: int | None, literal_brackets: bool = False
) -> dict[str, dict[str, Any]] | None:
    """Return the `info` of each match of `path`, or `None` if `path` is not a pattern.

    `PATTERN@SELECTOR` matches that version of each file or directory that has it, and the rest of
    `path` applies in each such tree. With `literal_brackets`, as for a move or removal, `[` is not
    a wildcard and `@` is part of the name.
    """
    if maxdepth is not None and maxdepth < 1:
        raise piecelog.InvalidArgumentError(f"maxdepth {maxdepth} must be at least 1")
    prefix = find_literal_prefix(fs, path)
    suffix = fs._strip_protocol(path).removeprefix(prefix)
    if not glob.has_magic(suffix.replace("[", "") if literal_brackets else suffix):
        return None
    if literal_brackets:
        suffix = suffix.replace("[", "[[]")
    final_slash = "/" if path.endswith("/") else ""
    pattern = glob.escape(resolve_tag_pattern(fs, prefix)) + suffix + final_slash
    matches = dict(AbstractFileSystem.glob(fs, pattern, maxdepth, detail=True))
    if literal_brackets:
        return matches
    for selector in re.finditer(r"@[^/@]*(?=/|$)", suffix):
        entry_pattern, rest = prefix + suffix[: selector.start()], suffix[selector.end() :]
        for entry_path in match_pattern(fs, entry_pattern, maxdepth) or {}:
            selected_path = entry_path + selector.group()
            if (rest or entry_path not in matches) and fs.exists(selected_path):
                matches |= fs.glob(selected_path + rest + final_slash, maxdepth, detail=True)
    return dict(sorted(matches.items()))


def reduce_depth(maxdepth: int | None) -> int | None:
    return None if maxdepth is None else maxdepth - 1


def pair_paths(
    source_fs: AbstractFileSystem,
    sources: Any,
    target_fs: AbstractFileSystem,
    targets: Any,
    recursive: bool,
    maxdepth: int | None,
    literal_brackets: bool = False,
    find_type: Callable[[str], str | None] | None = None,
) -> list[Transfer]:
    """Return a transfer for each path that `sources` names or matches, by the rules of `cp`.

    A pattern matches directories only if `recursive` is set. `find_type` replaces `isdir` and
    `exists` of both file systems, and returns `None` for a missing path.
    """

    def check_directory(fs: AbstractFileSystem, path: str) -> bool:
        return find_type(path) == "directory" if find_type else bool(fs.isdir(path))

    def check_existence(path: str) -> bool:
        return find_type(path) is not None if find_type else bool(source_fs.exists(path))

    source_paths, target_paths = list_arguments(sources), list_arguments(targets)
    if not is_single_path(targets):
        if is_single_path(sources):
            matches = match_pattern(source_fs, source_paths[0], maxdepth, literal_brackets)
            source_paths = source_paths if matches is None else list(matches)
        if len(source_paths) != len(target_paths):
            raise piecelog.InvalidArgumentError(
                f"{len(source_paths)} sources do not match {len(target_paths)} targets"
            )
        pairs = zip(
            map(source_fs._strip_protocol, source_paths),
            map(target_fs._strip_protocol, target_paths),
            strict=True,
        )
        return [Transfer(*pair, check_directory(source_fs, pair[0]), maxdepth) for pair in pairs]

    target = target_fs._strip_protocol(target_paths[0])
    is_target_directory = (
        not is_single_path(sources)
        or target_paths[0].endswith("/")
        or check_directory(target_fs, target)
    )
    transfers: list[Transfer] = []
    has_match = False
    for path in source_paths:
        matches = match_pattern(source_fs, path, maxdepth, literal_brackets)
        if matches is None:
            source = source_fs._strip_protocol(path)
            is_directory = check_directory(source_fs, source)
            has_match = has_match or not recursive or check_existence(source)
            selects_content = is_directory and posixpath.basename(path) in ("", ".")
            keeps_name = is_target_directory and not selects_content
            new_path = posixpath.join(target, posixpath.basename(source)) if keeps_name else target
            source = resolve_tag_pattern(source_fs, source) if is_directory else source
            transfers.append(Transfer(source, new_path, is_directory, maxdepth))
            continue
        has_match = has_match or bool(matches)
        prefix = find_literal_prefix(source_fs, path)
        excludes_target = source_fs is target_fs and prefix in list_ancestors(target)
        is_directory_by_path = {
            match: info["type"] == "directory"
            for match, info in matches.items()
            if match != prefix
            and (recursive or info["type"] != "directory")
            and not (excludes_target and target in (match, *list_ancestors(match)))
        }
        transfers += _pair_matches(is_directory_by_path, target, reduce_depth(maxdepth))
    if source_paths and not has_match:
        raise describe_missing_paths(sources)
    return transfers


def _pair_matches(
    is_directory_by_path: dict[str, bool], target_directory: str, maxdepth: int | None
) -> Iterator[Transfer]:
    """Keep the paths of the matches relative to the deepest directory that contains all."""
    if not is_directory_by_path:
        return
    parent = posixpath.commonpath([posixpath.dirname(path) for path in is_directory_by_path])
    for path, is_directory in is_directory_by_path.items():
        if maxdepth is not None or is_directory_by_path.keys().isdisjoint(list_ancestors(path)):
            target = posixpath.join(target_directory, posixpath.relpath(path, parent))
            yield Transfer(path, target, is_directory, maxdepth)


def list_children(
    fs: AbstractFileSystem, directory: Transfer, follows_links: bool = True
) -> list[Transfer]:
    return [
        Transfer(
            info["name"],
            posixpath.join(directory.target, posixpath.basename(info["name"])),
            info["type"] == "directory"
            or (follows_links and info["type"] == "other" and fs.isdir(info["name"])),
            reduce_depth(directory.maxdepth),
            directory.link_count + bool(info.get("islink")),
        )
        for info in ([] if directory.maxdepth == 0 else fs.ls(directory.source, detail=True))
    ]


def plan_copy(
    source_fs: AbstractFileSystem,
    sources: Any,
    target_fs: AbstractFileSystem,
    targets: Any,
    recursive: bool,
    maxdepth: int | None,
) -> tuple[list[str], list[str]]:
    """Return the source and target of each file and directory, in lists that fsspec takes as is."""
    pending = pair_paths(source_fs, sources, target_fs, targets, recursive, maxdepth)[::-1]
    includes_directories = (recursive and maxdepth is None) or not is_single_path(sources)
    is_directory_by_pair: dict[tuple[str, str], bool] = {}
    while pending:
        transfer = pending.pop()
        if includes_directories or not transfer.is_directory:
            is_directory_by_pair[transfer.source, transfer.target] = transfer.is_directory
        if recursive and transfer.is_directory:
            if transfer.link_count > MAX_NESTED_LINK_COUNT:
                raise piecelog.InvalidArgumentError(
                    f"source {transfer.source!r} leads through more than {MAX_NESTED_LINK_COUNT} "
                    "symbolic links, which may form a cycle"
                )
            pending += reversed(list_children(source_fs, transfer))
    source_paths = [source for source, _ in is_directory_by_pair]
    target_paths = [target for _, target in is_directory_by_pair]
    if source_paths and is_single_path(targets) and _is_single_pattern(source_fs, sources):
        # In fsspec's layout, a directory that is the only match contributes just its content.
        target = target_fs._strip_protocol(targets)
        target_paths = other_paths(source_paths, target, exists=len(source_paths) == 1)
    pairs = zip(source_paths, target_paths, strict=True)
    is_file_flags = [not is_directory for is_directory in is_directory_by_pair.values()]
    file_pairs = list(compress(pairs, is_file_flags))
    reject_conflicts(file_pairs, is_one_file_system=source_fs is target_fs)
    reject_aliases(file_pairs, find_client(source_fs), find_client(target_fs))
    return source_paths, target_paths


def _is_single_pattern(fs: AbstractFileSystem, path: Any) -> bool:
    return is_single_path(path) and find_literal_prefix(fs, path) != fs._strip_protocol(path)


def describe_missing_paths(argument: Any) -> piecelog.NotFoundError:
    return piecelog.NotFoundError(f"no file or directory matches {argument!r}")
