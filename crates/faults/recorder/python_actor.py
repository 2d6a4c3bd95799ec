"""The workload of the Python package and its fsspec file system."""

import pickle
import random
from collections.abc import Callable
from typing import cast

from actor import (
    WHOLE_FILE_BYTES,
    Actions,
    Actor,
    SharedFile,
    Task,
    Workload,
    generate_id,
    generate_length,
)
from history import (
    Json,
    describe_append,
    describe_pin,
    describe_read,
    describe_replace,
    describe_selector,
    describe_stat,
    describe_write,
)
from payload import generate_payload

import piecelog
from piecelog.filesystem import PiecelogFileSystem


class PythonActor(Actor):
    interface = "python"
    error_types = (piecelog.Error,)

    def __init__(self, workload: Workload, timeout_seconds: float) -> None:
        super().__init__(workload)
        self.file_system = PiecelogFileSystem(timeout=timeout_seconds, skip_instance_cache=True)
        # Each open handle, with the time by which it had been opened.
        self.handles: dict[SharedFile, tuple[piecelog.File, int]] = {}

    def list_actions(self, file: SharedFile) -> Actions:
        write_weight = float(self.interface in file.writers)
        return {
            self.write_range: 12 * write_weight,
            self.write_vectored: 4 * write_weight,
            self.write_strided: 4 * write_weight,
            self.write_transaction: 3 * write_weight,
            self.append_data: 3 * write_weight,
            self.truncate_file: 2 * write_weight,
            self.restore_version: write_weight / 2,
            self.write_stream: 2 * write_weight,
            self.read_range: 16,
            self.read_stale: 4,
            self.stat_file: 4,
            self.read_snapshot: 2,
            self.read_stream: 2,
            self.read_ranges: 2,
            self.change_tag: 2,
            self.stat_published_files: 3,
            self.change_name: 1,
            self.look_up_name: 2,
        }

    def classify_error(self, error: Exception, call: Json) -> str:
        # The error of fsspec for an unknown selector is also a NotFoundError.
        if isinstance(error, piecelog.VersionNotFoundError):
            return "VersionNotFound"
        return type(error).__name__.removesuffix("Error")

    def open_file(self, file: SharedFile) -> piecelog.File:
        if file not in self.handles:
            with self.record_call(file.path, "lookup") as operation:
                handle = self.file_system.client.open(file.path)
                self.handles[file] = handle, operation.mark_end()
                operation.set_reply(0)
        return self.handles[file][0]

    def record_commit(
        self,
        file: SharedFile,
        call: Json,
        commit: Callable[[piecelog.File], int | piecelog.AppendResult],
        appended_bytes: int = 0,
    ) -> None:
        handle = self.open_file(file)
        with self.record_call(file.path, call, self.handles[file][1]) as operation:
            try:
                result = commit(handle)
            except piecelog.FencedError:
                del self.handles[file]
                raise
            if isinstance(result, int):
                operation.set_reply(result)
                file.recent_version = result
            else:
                operation.set_reply(result.version, size=result.offset + appended_bytes)

    def write_range(self, file: SharedFile) -> None:
        offset, data = file.generate_offset(), file.generate_data()
        since = file.choose_version(4) if random.random() < 0.15 else None
        call = describe_write([(offset, data)], since)
        self.record_commit(file, call, lambda handle: handle.write(offset, data, since))

    def write_vectored(self, file: SharedFile) -> None:
        ranges = generate_ranges(file)
        self.record_commit(file, describe_write(ranges), lambda handle: handle.writev(ranges))

    def write_strided(self, file: SharedFile) -> None:
        offset, row_count = file.generate_offset(), random.randint(2, 12)
        length = generate_length(file.max_write_bytes // row_count)
        stride, data = length + random.randrange(2 * length), generate_payload(length * row_count)
        rows = [(offset + i * stride, data[i * length :][:length]) for i in range(row_count)]
        self.record_commit(
            file,
            describe_write(rows),
            lambda handle: handle.write_strided(offset, length, stride, data),
        )

    def write_transaction(self, file: SharedFile) -> None:
        """Each buffer is overwritten as soon as its call returns."""
        ranges = generate_ranges(file)

        def run_transaction(handle: piecelog.File) -> int:
            transaction = handle.begin_transaction()
            for offset, data in ranges:
                buffer = bytearray(data)
                transaction.write(offset, buffer)
                buffer[:] = bytes(len(data))
            return transaction.commit()

        self.record_commit(file, describe_write(ranges), run_transaction)

    def append_data(self, file: SharedFile) -> None:
        data = file.generate_data()
        self.record_commit(
            file, describe_append(data), lambda handle: handle.append(data), len(data)
        )

    def truncate_file(self, file: SharedFile) -> None:
        size = file.generate_offset()
        self.record_commit(file, {"truncate": {"size": size}}, lambda handle: handle.truncate(size))

    def restore_version(self, file: SharedFile) -> None:
        version = file.choose_version(100)
        call = {"restore": {"version": version, "fence": False}}
        self.record_commit(file, call, lambda handle: handle.restore(version))

    def write_stream(self, file: SharedFile) -> None:
        """A discarded stream is not recorded, so any effect of it is a violation."""
        mode, describe_call = random.choice([("ab", describe_append), ("wb", describe_replace)])
        chunks = [file.generate_data(), file.generate_data()]
        stream = self.file_system.open(file.path, mode, autocommit=False)
        opened_us = self.workload.history.read_time_us()
        with stream:
            stream.writelines(chunks)
        if random.random() < 0.2:
            stream.discard()
            return
        with self.record_call(file.path, describe_call(b"".join(chunks)), opened_us) as operation:
            stream.commit()
            operation.set_reply(stream.version)

    def read_range(self, file: SharedFile) -> None:
        handle, (selector, _) = self.open_file(file), file.choose_selector()
        offset, length = file.generate_read_range()
        call = describe_read(describe_selector(selector), offset, length)
        with self.record_call(file.path, call) as operation:
            operation.set_reply(*handle.read(offset, length, selector))

    def read_stale(self, file: SharedFile) -> None:
        handle, (offset, length) = self.open_file(file), file.generate_read_range()
        with self.record_call(file.path, describe_read("stale", offset, length)) as operation:
            operation.set_reply(*handle.read(offset, length, allow_stale=True))

    def stat_file(self, file: SharedFile) -> None:
        with self.record_call(file.path, describe_stat("latest")) as operation:
            details = self.file_system.info(file.path)
            operation.set_reply(details["version"], size=details["size"])
        file.recent_version = details["version"]

    def read_snapshot(self, file: SharedFile) -> Task:
        handle, (selector, _) = self.open_file(file), file.choose_selector()
        with self.record_call(file.path, describe_stat(describe_selector(selector))) as operation:
            snapshot = handle.pin(selector)
            operation.set_reply(snapshot.version, size=snapshot.size)
        pin = describe_pin(snapshot.version, operation.start_us)

        def read_into(offset: int, length: int) -> bytes:
            buffer = bytearray(b"\xff") * min(length, snapshot.size + 1)
            return bytes(buffer[: snapshot.read_into(offset, buffer)])

        readers: list[Callable[[int, int], bytes]] = [
            snapshot.read,
            read_into,
            lambda offset, length: b"".join(snapshot.scan(offset, length)),
            lambda offset, length: b"".join(
                snapshot.readv([(offset, 1), (offset + 1, length - 1)])
            ),
            lambda offset, length: pickle.loads(pickle.dumps(snapshot)).read(offset, length),
        ]
        with snapshot:
            for read_bytes in random.sample(readers, len(readers)):
                yield
                offset, length = file.generate_read_range()
                with self.record_call(file.path, describe_read(pin, offset, length)) as operation:
                    operation.set_reply(snapshot.version, read_bytes(offset, length))

    def read_stream(self, file: SharedFile) -> Task:
        selector, _ = file.choose_selector()
        path = file.path if selector is None else f"{file.path}@{selector}"
        cache_type = random.choice(["readahead", "blockcache", "bytes", "none"])
        with self.record_call(file.path, describe_stat(describe_selector(selector))) as operation:
            stream = self.file_system.open(path, block_size=4096, cache_type=cache_type)
            operation.set_reply(stream.version, size=stream.size)
        pin = describe_pin(stream.version, operation.start_us)
        with stream:
            for _ in range(4):
                yield
                offset, length = file.generate_read_range()
                with self.record_call(file.path, describe_read(pin, offset, length)) as operation:
                    stream.seek(offset)
                    operation.set_reply(stream.version, stream.read(length))

    def read_ranges(self, file: SharedFile) -> None:
        """`cat_ranges` takes all ranges of a path from one version."""
        middle = file.generate_offset()
        with self.record_call(file.path, describe_read("latest", 0, WHOLE_FILE_BYTES)) as operation:
            chunks = self.file_system.cat_ranges(
                [file.path] * 2, [0, middle], [middle, None], on_error="raise"
            )
            operation.set_reply(None, b"".join(cast(list[bytes], chunks)))

    def change_tag(self, file: SharedFile) -> None:
        """The oldest of `file.tags` has been removed, so that other actors read that one too."""
        handle, name = self.open_file(file), f"tag-{generate_id():012x}"
        call = {"add_tag": {"name": name, "selector": "latest", "ttl_us": 60_000_000}}
        with self.record_call(file.path, call) as operation:
            version = handle.add_tag(name, ttl=60)
            operation.set_reply(version)
        file.tags = tags = [*file.tags[-2:], (name, version)]
        if len(tags) == 3:
            with self.record_call(file.path, {"remove_tag": {"name": tags[0][0]}}) as operation:
                operation.set_reply(handle.remove_tag(tags[0][0]))

    def remove_file(self, file: SharedFile) -> None:
        self.handles.pop(file, None)
        with self.record_call(file.path, "remove") as operation:
            self.file_system.client.remove(file.path)
            operation.set_reply(0)

    def store_file(self, path: str, data: bytes) -> None:
        self.file_system.client.create(path, exist_ok=True).write(0, data)

    def rename_path(self, path: str, target: str) -> None:
        self.file_system.mv(path, target)

    def stat_published_files(self, _: SharedFile) -> None:
        self.record_published_size(
            random.choice(
                [
                    self.file_system.size,
                    lambda path: self.file_system.client.stat(path).size,
                    lambda path: self.file_system.open(path).size,
                ]
            )
        )

    def change_name(self, _: SharedFile) -> Task:
        client = self.file_system.client
        return self.record_name_changes(client.create, self.rename_path, client.remove)

    def look_up_name(self, _: SharedFile) -> None:
        def is_listed(path: str) -> bool:
            return path in self.file_system.ls(self.workload.directory, detail=False)

        self.record_lookup(random.choice([self.file_system.exists, is_listed]))


def generate_ranges(file: SharedFile) -> list[tuple[int, bytes]]:
    """The ranges are unordered and may overlap."""
    return [(file.generate_offset(), file.generate_data()) for _ in range(random.randint(1, 4))]
