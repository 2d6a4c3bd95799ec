"""The fsspec file system `piecelog://`.

A file opened for reading is one pinned version, also after pickling. A file opened for writing
becomes one version when it is closed. `PATH@SELECTOR` names a version or tag, and
`DIRECTORY@SELECTOR/PATH` an entry of a directory tag.
"""

from __future__ import annotations

import io
import os
import posixpath
import stat
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from functools import cache
from typing import TYPE_CHECKING, Any

from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.implementations.local import LocalFileSystem
from fsspec.spec import AbstractBufferedFile
from fsspec.utils import isfilelike

import piecelog
from piecelog._native import is_temporary_name
from piecelog.bulk_operations import BulkOperations
from piecelog.compression import install_compression_hooks
from piecelog.conflicts import list_ancestors
from piecelog.fsspec_hooks import install_fsspec_hooks
from piecelog.pending_copy import PendingCopy
from piecelog.pending_version import PendingVersion
from piecelog.reader import ContentId, SnapshotReader, describe_file, find_commit_time
from piecelog.sparse import MIN_LOCAL_HOLE_BYTES, write_chunks
from piecelog.writer import EncodingWriter, TextWriter, TransactionWriter
from piecelog.xarray_tokens import install_token_hook

if TYPE_CHECKING:
    from typing_extensions import Buffer


class SelectorNotFoundError(piecelog.NotFoundError, piecelog.VersionNotFoundError):
    """`PATH@SELECTOR` selects no version. Libraries recognize only `FileNotFoundError` as absence."""


class PiecelogFileSystem(BulkOperations):
    """`config` and `timeout` are the arguments of `piecelog.connect`."""

    protocol = "piecelog"
    root_marker = "/"

    def __init__(self, config: str | None = None, timeout: float = 60.0, **options: Any) -> None:
        super().__init__(**options)
        install_fsspec_hooks()
        self._config = config
        self._timeout = timeout
        self._client: piecelog.Client | None = None

    @property
    def client(self) -> piecelog.Client:
        # In Python 3.11, `cached_property` holds a lock that a forked child may inherit.
        if self._client is None:
            self._client = piecelog.connect(self._config, self._timeout)
        return self._client

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(item) for item in path]
        return "/" + "/".join(filter(None, super()._strip_protocol(path).split("/")))

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        if infos := self._find_tagged_infos(path, lists_directory=False):
            return infos[0]
        deadline = time.monotonic() + self._timeout
        while True:
            try:
                source: piecelog.File | piecelog.Snapshot = self.client.open(path)
            except IsADirectoryError:
                return _describe_directory(path)
            except NotADirectoryError as error:
                raise piecelog.NotFoundError(str(error)) from error
            except (FileNotFoundError, piecelog.InvalidArgumentError) as error:
                if not isinstance(error, FileNotFoundError):
                    if (expanded_path := self.client._expand_path(path)) != path:
                        return self.info(expanded_path) | {"name": path}
                    if info := self._find_other(path):
                        return info
                if "@" not in path:
                    raise
                source = self._pin_path(path)
            # A rename may have replaced the file since.
            with suppress(FileNotFoundError):
                if isinstance(source, piecelog.File):
                    # Unlike `source.stat()`, this returns no version from after a rename.
                    if statuses := self.client._stat_files([path]):
                        return self._describe_status(*statuses[0])
                else:
                    with source:
                        file, commit_time = source.file, find_commit_time(source)
                    content_id = ContentId(file._cluster_id, file.id, source.version)
                    return describe_file(path, content_id, source.size, commit_time)
            if time.monotonic() >= deadline:
                raise piecelog.UnavailableError(
                    f"{path!r} was replaced during every attempt until the timeout"
                )

    # The base versions of the next four methods report a failure, such as an unreachable cluster
    # or a revoked token, as absence.

    def exists(self, path: str, **options: Any) -> bool:
        return self._find_type(path) is not None

    def isfile(self, path: str) -> bool:
        return self._find_type(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._find_type(path) == "directory"

    def walk(
        self,
        path: str,
        maxdepth: int | None = None,
        topdown: bool = True,
        on_error: Any = None,
        **options: Any,
    ) -> Any:
        return super().walk(path, maxdepth, topdown, on_error or _raise_unless_absent, **options)

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        path = self._strip_protocol(path)
        expanded_path = self.client._expand_path(path)
        if (
            tagged_infos := self._find_tagged_infos(expanded_path, lists_directory=True)
        ) is not None:
            for info in tagged_infos:
                info["name"] = path + info["name"].removeprefix(expanded_path)
            return tagged_infos if detail else [info["name"] for info in tagged_infos]
        try:
            entries = self.client.list(path)
        except (NotADirectoryError, FileNotFoundError, piecelog.InvalidArgumentError):
            info = self.info(path)
            return [info if detail else path]
        is_directory = {
            posixpath.join(path, entry.name): entry.is_directory
            for entry in entries
            if not is_temporary_name(entry.name)
        }
        if not detail:
            return list(is_directory)
        infos = {name: _describe_directory(name) for name in is_directory if is_directory[name]}
        file_paths = [name for name in is_directory if name not in infos]
        for name, file_id, status in self.client._stat_files(file_paths):
            infos[name] = self._describe_status(name, file_id, status)
        for name in file_paths:
            if name not in infos and (other_info := self._find_other(name)):
                infos[name] = other_info
        return [infos[name] for name in is_directory if name in infos]

    def modified(self, path: str) -> datetime:
        info = self.info(path)
        is_file = info["type"] == "file"
        timestamp = info["mtime"] if is_file else self.client._get_entry_time(info["name"])
        return datetime.fromtimestamp(timestamp, UTC)

    def mkdir(self, path: str, create_parents: bool = True, **options: Any) -> None:
        if not create_parents:
            self.info(self._parent(path))
        self.makedirs(path)

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        self.client.create_directory(self._strip_protocol(path), exist_ok)

    def rmdir(self, path: str) -> None:
        self._reject_transaction("rmdir")
        self.client.remove(f"{self._strip_protocol(path)}/")

    def rm_file(self, path: str) -> None:
        self._reject_transaction("rm")
        self.client.remove(self._strip_protocol(path))

    def touch(self, path: str, truncate: bool = True, **options: Any) -> None:
        """Without `truncate`, keep the content, even of a file that is created concurrently."""
        self.open(path, "wb" if truncate else "ab", **options).close()

    def cp_file(self, path1: str, path2: str, **options: Any) -> None:
        """Clone the source without copying data, or write a new version of an existing target."""
        source, target = self._strip_protocol([path1, path2])
        if self.isdir(source):
            self.makedirs(target, exist_ok=True)
            return
        if source == target:
            raise piecelog.InvalidArgumentError(f"source and target are the same file {source!r}")
        # An error at the end of a transaction would stop its commit halfway.
        if self._intrans:
            PendingVersion(self.client, target, "wb").discard()
        copy = PendingCopy(self, self._pin_path(source), target)
        if self._intrans:
            self.transaction.files.append(copy)
        else:
            copy.commit()

    def cat_ranges(
        self,
        paths: list[str],
        starts: Any,
        ends: Any,
        max_gap: int | None = None,
        on_error: str = "return",
        **options: Any,
    ) -> list[bytes | Exception]:
        """Read all ranges of each path from one version."""
        starts = starts if isinstance(starts, list) else [starts] * len(paths)
        ends = ends if isinstance(ends, list) else [ends] * len(paths)
        results: list[bytes | Exception] = []
        with ExitStack() as stack:
            pin_once = cache(lambda path: stack.enter_context(self._pin_path(path)))
            for path, start, end in zip(paths, starts, ends, strict=True):
                try:
                    snapshot = pin_once(self._strip_protocol(path))
                    offsets = range(snapshot.size)[start:end]
                    results.append(snapshot.read(offsets.start, len(offsets)))
                except piecelog.Error as error:
                    if on_error != "return":
                        raise
                    results.append(error)
        return results

    def pipe_file(self, path: str, value: Buffer, mode: str = "overwrite", **options: Any) -> None:
        with self.open(path, "xb" if mode == "create" else "wb", **options) as writer:
            writer.write(value)

    def put_file(
        self,
        lpath: Any,
        rpath: str,
        callback: Any = DEFAULT_CALLBACK,
        mode: str = "overwrite",
        **options: Any,
    ) -> None:
        """Unlike the base method, check and create the path atomically in mode "create"."""
        if os.path.isdir(lpath):
            self.makedirs(rpath, exist_ok=mode != "create")
            return
        callback.set_size(size := os.path.getsize(lpath))
        open_mode = "xb" if mode == "create" else "wb"
        with open(lpath, "rb") as source, self.open(rpath, open_mode, **options) as writer:
            is_sparse = isinstance(writer, TransactionWriter)
            # A pipe reports the size 0.
            write_chunks(writer, self._read_chunks(source, callback), size or None, is_sparse)

    def get_file(
        self,
        rpath: str,
        lpath: Any = None,
        callback: Any = DEFAULT_CALLBACK,
        outfile: Any = None,
        **options: Any,
    ) -> None:
        """Unlike the base method, leave holes in a regular local file."""
        if outfile is not None or isfilelike(lpath) or self.isdir(rpath):
            super().get_file(rpath, lpath, callback, outfile, **options)
            return
        os.makedirs(LocalFileSystem._parent(lpath), exist_ok=True)
        with self.open(rpath, "rb", **options) as source, open(lpath, "wb") as target:
            callback.set_size(size := getattr(source, "size", None))
            is_sparse = stat.S_ISREG(os.fstat(target.fileno()).st_mode)
            chunks = self._read_chunks(source, callback)
            write_chunks(target, chunks, size, is_sparse, MIN_LOCAL_HOLE_BYTES)

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: Any = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        if "r" in mode and compression == "infer":
            compression = self._infer_compression(path)
        if "r" in mode or ("b" in mode and compression is None):
            return super().open(path, mode, block_size, cache_options, compression, **options)
        compress = compr[get_compression(self._strip_protocol(path), compression)]
        text_options = {key: options.pop(key, None) for key in ("encoding", "errors", "newline")}
        binary_mode = mode if "b" in mode else mode.replace("t", "") + "b"
        with ExitStack() as layers:
            writer = super().open(path, binary_mode, block_size, cache_options, **options)
            stream = compress(layers.enter_context(writer), mode=mode[0])
            if "b" not in mode:
                stream = io.TextIOWrapper(stream, **text_options)
            layers.pop_all()
        writer._is_entered = False
        return (EncodingWriter if "b" in mode else TextWriter)(stream, writer)

    def _open(self, path: str, mode: str = "rb", **options: Any) -> AbstractBufferedFile:
        if mode == "rb":
            return SnapshotReader(self, self._pin_path(path), **options)
        install_compression_hooks()
        return TransactionWriter(self, path, mode, **options)

    def _read_chunks(self, source: Any, callback: Any) -> Iterator[bytes]:
        while chunk := source.read(self.blocksize):
            yield chunk
            callback.relative_update(len(chunk))

    def _pin_path(self, path: str) -> piecelog.Snapshot:
        """Pin `path`. Any absence but that of a directory tag raises `FileNotFoundError`."""
        install_token_hook()
        try:
            return self.client.pin(path)
        except piecelog.VersionNotFoundError as error:
            # Zarr would take each file of an unknown directory tag for an empty chunk.
            if "@" not in posixpath.basename(path):
                raise
            raise SelectorNotFoundError(f"{path!r}: {error}") from error
        except NotADirectoryError as error:
            raise piecelog.NotFoundError(str(error)) from error
        except piecelog.InvalidArgumentError:
            if self._is_in_directory_tag(path):
                raise
            # The text after an `@` is not a valid selector, so it is part of the name.
            return self.client.open(path).pin()

    def _is_in_directory_tag(self, path: str) -> bool:
        for prefix in (path, *list_ancestors(path)):
            if "@" in posixpath.basename(prefix):
                with suppress(FileNotFoundError, NotADirectoryError, piecelog.InvalidArgumentError):
                    if self.client._find_tagged_entries(prefix, False) is not None:
                        return True
        return False

    def _infer_compression(self, path: str) -> Any:
        return get_compression(self._strip_selector(self._strip_protocol(path)), "infer")

    def _strip_selector(self, path: str) -> str:
        """Return `path` without its `@SELECTOR`, unless that is part of a file's name."""
        if "@" in posixpath.basename(path):
            try:
                self.client.stat(path)
            except (FileNotFoundError, NotADirectoryError, piecelog.InvalidArgumentError):
                return path.rpartition("@")[0]
        return path

    def _describe_status(
        self, path: str, file_id: int, status: piecelog.FileStatus
    ) -> dict[str, Any]:
        content_id = ContentId(self.client._cluster_id, file_id, status.version)
        return describe_file(path, content_id, status.size, status.modified_time)

    def _find_tagged_infos(self, path: str, lists_directory: bool) -> list[dict[str, Any]] | None:
        """Describe `path` or its entries, or return `None` if it is in no directory tag."""
        if "@" not in path:
            return None
        try:
            entries = self.client._find_tagged_entries(path, lists_directory)
        except piecelog.VersionNotFoundError as error:
            raise SelectorNotFoundError(f"{path!r}: {error}") from error
        except (FileNotFoundError, NotADirectoryError, piecelog.InvalidArgumentError) as error:
            if info := self._find_other(path):
                return [info]
            if isinstance(error, piecelog.InvalidArgumentError) and self._is_in_directory_tag(path):
                raise
            raise piecelog.NotFoundError(str(error)) from error
        if entries is None:
            return None
        infos = []
        for name, kind, file_id, status in entries:
            entry_path = posixpath.join(path, name) if name else path
            if status is not None:
                infos.append(self._describe_status(entry_path, file_id, status))
            elif kind == "directory":
                infos.append(_describe_directory(entry_path))
            else:
                target = self.info(entry_path) if name else _describe_other(entry_path, kind)
                is_file = target["type"] == "file"
                infos.append(target if is_file else _describe_other(entry_path, kind))
        return infos

    def _find_other(self, path: str) -> dict[str, Any] | None:
        """Describe `path` if it is a link or a special file. `walk` does not enter such a link."""
        if (kind := self._find_entry_kind(path)) not in ("link", "special"):
            return None
        return _describe_other(path, kind)

    def _find_info(self, path: str) -> dict[str, Any] | None:
        try:
            return self.info(path)
        except FileNotFoundError:
            return None
        except piecelog.VersionExpiredError:
            # Zarr would take each file of a directory tag that has ended for an empty chunk.
            if "@" not in posixpath.basename(path):
                raise
            return None

    def _find_type(self, path: str) -> str | None:
        return (self._find_info(path) or {}).get("type")


def _describe_directory(path: str) -> dict[str, Any]:
    return {"name": path, "type": "directory", "size": 0}


def _describe_other(path: str, kind: str) -> dict[str, Any]:
    return {"name": path, "type": "other", "size": 0, "islink": kind == "link"}


def _raise_unless_absent(error: OSError) -> None:
    if not isinstance(error, FileNotFoundError):
        raise error
