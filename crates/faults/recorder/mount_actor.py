"""The workload of the mount, as plain system calls.

The mount returns no version numbers, and does not tell a rejected write from one with an unknown
outcome. The checker finds the versions, and most errors count as unknown outcomes.
"""

import errno
import os
import random
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from actor import WHOLE_FILE_BYTES, Actions, Actor, SharedFile, Task, Workload, generate_length
from history import (
    Json,
    Operation,
    describe_append,
    describe_read,
    describe_selector,
    describe_stat,
    describe_write,
)
from payload import generate_payload
from system_calls import (
    check_write_length,
    close_descriptor,
    open_descriptor,
    read_fully,
    read_mapping,
    read_once,
    read_unvectored,
    read_with_sendfile,
    read_with_splice,
    require_original_mount,
    require_running_mount,
    write_at_position,
    write_once,
)

# For any user but root, the fault runner mounts with `--allow-cached-size`.
ALLOWS_CACHED_SIZE = os.geteuid() != 0
# Half the default `--operation-timeout`, after which a mount without a cluster denies a copy.
MIN_DENIAL_SECONDS = 0.25


@contextmanager
def allow_copy_refusal(source: int) -> Iterator[None]:
    """Convert the errors that are valid only for a copy to EIO. EXDEV follows a mount's restart."""
    start_time = time.monotonic()
    try:
        yield
    except OSError as error:
        if error.errno == errno.EPERM and time.monotonic() - start_time < MIN_DENIAL_SECONDS:
            require_original_mount(source)
            raise
        if error.errno in (errno.EINVAL, errno.EPERM, errno.EXDEV):
            raise OSError(errno.EIO, f"the copy was refused: {error}") from error
        raise


def record_copy(operation: Operation, source: int, target: int, offset: int, length: int) -> None:
    try:
        with allow_copy_refusal(source):
            byte_count = os.copy_file_range(source, target, length, offset, 0)
    except OSError as error:
        if error.errno == errno.ESTALE:
            raise OSError(errno.EIO, "a lost lock has refused the change of the target") from error
        raise
    operation.mark_end()
    require_running_mount(source)
    operation.set_reply(None, read_fully(target, 0, byte_count))


class MountActor(Actor):
    interface = "mount"
    error_types = (OSError,)

    def __init__(self, workload: Workload, mount_path: Path, lease_timeout_us: int) -> None:
        super().__init__(workload)
        self.mount_path = mount_path
        self.lease_timeout_us = lease_timeout_us
        # The open descriptors by file and flags, each with the time by which it had been opened.
        self.descriptors: dict[tuple[SharedFile, int], tuple[int, int]] = {}

    def list_actions(self, file: SharedFile) -> Actions:
        write_weight = float(self.interface in file.writers)
        exact_size_weight = float(not ALLOWS_CACHED_SIZE)
        return {
            self.write_range: 30 * write_weight,
            self.append_data: 8 * write_weight,
            self.append_at_position: 5 * write_weight * exact_size_weight,
            self.truncate_file: 3 * write_weight,
            self.copy_range: 3 * write_weight,
            self.read_latest: 14,
            self.copy_latest: 4,
            self.copy_tail: 4 * exact_size_weight,
            self.splice_tail: 4 * exact_size_weight,
            self.seek_to_end: 6,
            self.stat_file: 4,
            self.read_range: 8,
            self.read_snapshot: 3,
            self.stat_published_files: 3,
            self.change_name: 1,
            self.look_up_name: 2,
            self.use_unlinked_file: 0.5,
        }

    def classify_error(self, error: Exception, call: Json) -> str:
        assert isinstance(error, OSError)
        [(name, fields)] = [(call, {})] if isinstance(call, str) else call.items()
        if error.errno == errno.ENOENT:
            return "NotFound" if fields.get("selector", "latest") == "latest" else "VersionNotFound"
        if error.errno == errno.ESTALE:
            # A fence or a lost lock has rejected a write.
            return "VersionExpired" if "selector" in fields else "Conflict"
        if error.errno == errno.ENOSPC:
            return "NoSpace"
        # EFAULT comes from a page of a mapping that could not be read.
        read_errors = errno.EFAULT, errno.ETIMEDOUT
        if error.errno in (errno.EIO, errno.ENOTCONN, errno.ECONNABORTED, *read_errors):
            return "Unavailable" if name in ("read", "stat", "lookup") else "OutcomeUnknown"
        return "InvalidArgument"

    def get_local_path(self, path: str, selector: int | str | None = None) -> str:
        return f"{self.mount_path}{path}" + ("" if selector is None else f"@{selector}")

    @contextmanager
    def use_descriptor(self, file: SharedFile, flags: int) -> Iterator[tuple[int, int]]:
        """Yield a descriptor that follows the latest version, and that stays open until an error."""
        if (entry := self.descriptors.pop((file, flags), None)) is None:
            path = self.get_local_path(file.path, "" if flags == os.O_RDONLY else None)
            with self.record_call(file.path, "lookup") as operation:
                entry = os.open(path, flags), operation.mark_end()
                operation.set_reply(0)
        try:
            yield entry
        except OSError:
            close_descriptor(entry[0])
            raise
        self.descriptors[file, flags] = entry

    def record_commit(
        self, file: SharedFile, flags: int, call: Json, commit: Callable[[int], None]
    ) -> None:
        with (
            self.use_descriptor(file, flags) as (descriptor, opened_us),
            self.record_call(file.path, call, opened_us) as operation,
        ):
            commit(descriptor)
            operation.set_reply(None)

    def write_range(self, file: SharedFile) -> None:
        offset, data = file.generate_offset(), file.generate_data()
        call = describe_write([(offset, data)])
        self.record_commit(file, os.O_RDWR, call, lambda target: write_once(target, data, offset))

    def append_data(self, file: SharedFile) -> None:
        data, flags = file.generate_data(), os.O_WRONLY | os.O_APPEND
        call = describe_append(data)
        self.record_commit(file, flags, call, lambda target: write_once(target, data, 0))

    def append_at_position(self, file: SharedFile) -> None:
        """The position after an append is recorded as the size of the version that it created."""
        data, flags = file.generate_data(), random.choice([os.O_WRONLY, os.O_RDWR]) | os.O_APPEND
        with self.use_descriptor(file, flags) as (descriptor, opened_us):
            with self.record_call(file.path, describe_append(data), opened_us) as operation:
                write_at_position(descriptor, data)
                position = os.lseek(descriptor, 0, os.SEEK_CUR)
                operation.set_reply(None)
            require_running_mount(descriptor)
            operation.set_reply(None, size=position)

    def truncate_file(self, file: SharedFile) -> None:
        size = file.generate_offset()
        call = {"truncate": {"size": size}}
        self.record_commit(file, os.O_RDWR, call, lambda target: os.ftruncate(target, size))

    def copy_range(self, file: SharedFile) -> None:
        """Copy a part of the current version of `file` to another offset."""
        source_offset, offset = file.generate_offset(), file.generate_offset()
        with open_descriptor(self.get_local_path(file.path), os.O_RDONLY) as source:
            data = read_fully(source, source_offset, random.randint(1, file.max_write_bytes))

            def copy_data(target: int) -> None:
                if os.fstat(source).st_dev != os.fstat(target).st_dev:
                    # Linux would split a copy between a killed mount and a new one into writes.
                    write_once(target, data, offset)
                    return
                byte_count = os.copy_file_range(source, target, len(data), source_offset, offset)
                check_write_length(target, byte_count, len(data))

            if data:
                self.record_commit(file, os.O_RDWR, describe_write([(offset, data)]), copy_data)

    def read_latest(self, file: SharedFile) -> None:
        offset, length = file.generate_read_range()
        length = min(length, 4 * file.max_offset)
        with (
            self.use_descriptor(file, random.choice([os.O_RDWR, os.O_RDONLY])) as (descriptor, _),
            self.record_call(file.path, describe_read("latest", offset, length)) as operation,
        ):
            data = read_once(descriptor, offset, length)
            operation.mark_end()
            if len(data) < length:
                # A short read is the end of the file, unless the next read reports an error.
                read_unvectored(descriptor, offset + len(data), 1)
            operation.set_reply(None, data)

    def copy_latest(self, file: SharedFile) -> None:
        """Read with `copy_file_range`, which must reflect the version of a preceding `stat`."""
        offset, length = file.generate_read_range()
        with (
            self.open_temporary_file() as target,
            self.use_descriptor(file, random.choice([os.O_RDWR, os.O_RDONLY])) as (source, _),
            self.record_call(file.path, describe_read("latest", offset, length)) as operation,
        ):
            os.stat(source if random.random() < 0.5 else self.get_local_path(file.path))
            record_copy(operation, source, target, offset, length)

    def copy_tail(self, file: SharedFile) -> None:
        """Read with `copy_file_range`, which must also reflect the writes since the last `stat`."""
        with (
            self.open_temporary_file() as target,
            self.use_descriptor(file, random.choice([os.O_RDWR, os.O_RDONLY])) as (source, _),
        ):
            offset, length = self.prepare_tail_read(file, source)
            with self.record_call(file.path, describe_read("latest", offset, length)) as operation:
                record_copy(operation, source, target, offset, length)

    def splice_tail(self, file: SharedFile) -> None:
        """Read with `sendfile` or `splice`. Only a count of 0 means the end of the file."""
        read_bytes = random.choice([read_with_sendfile, read_with_splice])
        with self.use_descriptor(file, random.choice([os.O_RDWR, os.O_RDONLY])) as (source, _):
            offset, length = self.prepare_tail_read(file, source)
            with self.record_call(file.path, describe_read("latest", offset, length)) as operation:
                with allow_copy_refusal(source):
                    data = read_bytes(source, offset, length)
                operation.mark_end()
                require_running_mount(source)
                operation.fields["call"] = describe_read("latest", offset, len(data) or length)
                operation.set_reply(None, data)

    def prepare_tail_read(self, file: SharedFile, descriptor: int) -> tuple[int, int]:
        """Let Linux cache the size and pages, wait for writes, and return a range at that size."""
        offset, length = file.max_offset, generate_length(file.max_offset)
        # The read must also be attempted while the mount is cut off.
        with suppress(OSError):
            distance = random.choice([0, generate_length(file.max_offset)])
            offset = max(os.fstat(descriptor).st_size - distance, 0)
            if random.random() < 0.5:
                os.posix_fadvise(descriptor, offset, length, os.POSIX_FADV_WILLNEED)
        time.sleep(random.expovariate(0.5) * self.workload.mean_pause_seconds)
        return offset, length

    @contextmanager
    def open_temporary_file(self) -> Iterator[int]:
        """Keep its path while it is open: a paused mount loses an unlinked file, with `ENOENT`."""
        path = self.get_local_path(self.generate_path())
        with open_descriptor(path, os.O_CREAT | os.O_RDWR) as descriptor:
            yield descriptor
        os.unlink(path)

    def seek_to_end(self, file: SharedFile) -> None:
        flags = random.choice([os.O_RDWR, os.O_RDONLY, os.O_WRONLY | os.O_APPEND])
        with (
            self.use_descriptor(file, flags) as (descriptor, _),
            self.record_call(file.path, describe_stat("latest")) as operation,
        ):
            operation.set_reply(None, size=os.lseek(descriptor, 0, os.SEEK_END))

    def stat_file(self, file: SharedFile) -> None:
        selector, version = file.choose_selector()
        with self.record_call(file.path, describe_stat(describe_selector(selector))) as operation:
            size = os.stat(self.get_local_path(file.path, selector)).st_size
            operation.set_reply(version, size=size)

    def read_range(self, file: SharedFile) -> None:
        (selector, version), (offset, length) = file.choose_selector(), file.generate_read_range()
        call = describe_read(describe_selector(selector), offset, length)
        with (
            self.record_call(file.path, call) as operation,
            open_descriptor(self.get_local_path(file.path, selector), os.O_RDONLY) as descriptor,
        ):
            operation.mark_end()
            operation.set_reply(version, read_fully(descriptor, offset, length))

    def read_snapshot(self, file: SharedFile) -> Task:
        """Read a whole file in parts. Together they must be the version at the time of the open."""
        selector, version = file.choose_selector()
        call = describe_read(describe_selector(selector), 0, WHOLE_FILE_BYTES)
        with (
            self.record_call(file.path, call) as operation,
            open_descriptor(self.get_local_path(file.path, selector), os.O_RDONLY) as descriptor,
        ):
            operation.mark_end()
            offsets = sorted({0, WHOLE_FILE_BYTES, file.generate_offset(), file.generate_offset()})
            chunks = [b""] * (len(offsets) - 1)
            for index in random.sample(range(len(chunks)), len(chunks)):
                yield
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                read_bytes = random.choice([read_fully, read_mapping])
                start, end = offsets[index : index + 2]
                chunks[index] = read_bytes(descriptor, start, end - start)
            operation.set_reply(version, b"".join(chunks), size=os.fstat(descriptor).st_size)

    def store_file(self, path: str, data: bytes) -> None:
        with open_descriptor(self.get_local_path(path), os.O_CREAT | os.O_WRONLY) as descriptor:
            write_once(descriptor, data, 0)

    def stat_published_files(self, _: SharedFile) -> None:
        def get_size(path: str) -> int:
            if random.random() < 0.5:
                return os.stat(self.get_local_path(path)).st_size
            with open_descriptor(self.get_local_path(path), os.O_RDONLY) as descriptor:
                return os.fstat(descriptor).st_size

        self.record_published_size(get_size)

    def change_name(self, _: SharedFile) -> Task:
        resolve = self.get_local_path
        return self.record_name_changes(
            lambda path: close_descriptor(os.open(resolve(path), os.O_CREAT | os.O_EXCL, 0o644)),
            self.rename_path,
            lambda path: os.unlink(resolve(path)),
        )

    def rename_path(self, path: str, target: str) -> None:
        directory = self.mount_path.readlink()
        os.rename(f"{directory}{path}", f"{directory}{target}")

    def look_up_name(self, _: SharedFile) -> None:
        def is_listed(path: str) -> bool:
            return Path(path).name in os.listdir(self.get_local_path(self.workload.directory))

        def has_status(path: str) -> bool:
            return os.stat(self.get_local_path(path)) is not None

        self.record_lookup(random.choice([has_status, is_listed]))

    def use_unlinked_file(self, _: SharedFile) -> Task:
        """The file must stay usable for the lease timeout, so its removal is dated after that."""
        path, data = self.generate_path(), generate_payload(100)
        expiry_us = self.workload.history.read_time_us() + self.lease_timeout_us
        self.start_operation(path, "remove", start_us=expiry_us)
        with open_descriptor(self.get_local_path(path), os.O_CREAT | os.O_RDWR) as descriptor:
            with self.record_call(path, describe_write([(0, data)])) as operation:
                write_once(descriptor, data, 0)
                operation.set_reply(None)
            os.unlink(self.get_local_path(path))
            yield
            with self.record_call(path, describe_write([(50, data)])) as operation:
                write_once(descriptor, data, 50)
                operation.set_reply(None)
            yield
            with self.record_call(path, describe_read("latest", 0, 200)) as operation:
                operation.set_reply(None, read_unvectored(descriptor, 0, 200))
