"""Bursts of calls through a mount with `--write-back`, between direct calls on the same files."""

import os
import random
import time
from contextlib import suppress
from pathlib import Path

from actor import WHOLE_FILE_BYTES, Actions, SharedFile, Workload, generate_id
from history import describe_append, describe_read, describe_write
from mount_actor import ALLOWS_CACHED_SIZE, MountActor
from payload import encode_runs, generate_payload
from python_actor import PythonActor
from system_calls import (
    check_write_length,
    open_descriptor,
    read_unvectored,
    require_original_mount,
    split_buffer,
    write_once,
)

RECORD_BYTES = 1024
# Writes with an offset use the first records, and appends follow them.
OVERWRITTEN_RECORD_COUNT = 8
FILE_COUNT = 3
MAX_BURST_LENGTH = 40
PAUSE_SECONDS = 0.5


def generate_write() -> tuple[int | None, bytes]:
    record = random.randrange(2 * OVERWRITTEN_RECORD_COUNT)
    offset = record * RECORD_BYTES if record < OVERWRITTEN_RECORD_COUNT else None
    return offset, generate_payload(RECORD_BYTES)


class WriteBackActor(MountActor):
    def __init__(
        self, workload: Workload, mount_path: Path, lease_timeout_us: int, other_actor: PythonActor
    ) -> None:
        super().__init__(workload, mount_path, lease_timeout_us)
        self.other_actor = other_actor

    def list_actions(self, file: SharedFile) -> Actions:
        return {self.run_burst: 2, self.use_file_directly: 1}

    def choose_path(self) -> str:
        time.sleep(random.expovariate(1) * PAUSE_SECONDS)
        return f"{self.workload.directory}/buffered-{random.randrange(FILE_COUNT)}"

    def run_burst(self, _: SharedFile) -> None:
        """A burst ignores failures, as some programs do."""
        path = self.choose_path()
        with open_descriptor(self.get_local_path(path), os.O_CREAT | os.O_RDWR) as descriptor:
            opened_us = self.workload.history.read_time_us()
            count = random.randrange(MAX_BURST_LENGTH)
            calls = [self.write_record, self.read_records, self.sync_file]
            for call in [
                self.write_record,
                *random.choices(calls, [14, 5, 1], k=count),
                self.sync_file,
            ]:
                with suppress(OSError):
                    call(path, descriptor, opened_us)
                time.sleep(2 ** random.uniform(-12, -3))

    def write_record(self, path: str, descriptor: int, opened_us: int) -> None:
        offset, data = generate_write()
        call = {"buffered_write": {"offset": offset, "data": encode_runs(data)}}
        with self.record_call(path, call, opened_us) as operation:
            if offset is None:
                byte_count = os.pwritev(descriptor, split_buffer(data), -1, os.RWF_APPEND)
                check_write_length(descriptor, byte_count, len(data))
            else:
                write_once(descriptor, data, offset)
            operation.set_reply(None)
        if offset is None and not ALLOWS_CACHED_SIZE:
            position = os.lseek(descriptor, 0, os.SEEK_CUR)
            require_original_mount(descriptor)
            operation.set_reply(None, size=position)

    def read_records(self, path: str, descriptor: int, opened_us: int) -> None:
        length = RECORD_BYTES << random.randrange(9)
        with self.record_call(path, describe_read("latest", 0, length), opened_us) as operation:
            operation.set_reply(None, read_unvectored(descriptor, 0, length))

    def sync_file(self, path: str, descriptor: int, opened_us: int) -> None:
        with self.record_call(path, "sync", opened_us) as operation:
            os.fsync(descriptor)
            operation.set_reply(None)

    def use_file_directly(self, _: SharedFile) -> None:
        path, (offset, data), actor = self.choose_path(), generate_write(), self.other_actor
        with suppress(*actor.error_types):
            file = actor.file_system.client.open(path)
            if random.random() < 0.6:
                with actor.record_call(path, describe_read("latest", 0, WHOLE_FILE_BYTES)) as call:
                    tag = f"tag-{generate_id()}"
                    result = file.read(version=file.add_tag(tag) if offset is None else None)
                    call.set_reply(result.version, result.data)
            elif offset is None:
                with actor.record_call(path, describe_append(data)) as call:
                    append = file.append(data)
                    call.set_reply(append.version, size=append.offset + len(data))
            else:
                with actor.record_call(path, describe_write([(offset, data)])) as call:
                    call.set_reply(file.write(offset, data))
