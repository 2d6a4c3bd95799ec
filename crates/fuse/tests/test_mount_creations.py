"""A creation whose file another machine removes at once."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from process_helpers import pause_processes


def test_exclusive_creation_takes_effect_once(path, client, directory):
    def remove_marker():
        with suppress(FileNotFoundError):
            client.remove(f"{directory}/marker")
            return 1
        return 0

    with ThreadPoolExecutor() as executor:
        for _ in range(500):
            creation = executor.submit(path.with_name("marker").touch, exist_ok=False)
            removal_count = 0
            while not creation.done():
                removal_count += remove_marker()
            creation.result()
            assert removal_count + remove_marker() == 1


def test_new_file_survives_its_removal_while_the_mount_is_paused(start_mount, client, directory):
    mount = start_mount()
    client.create_directory(f"{directory}/run")
    with open(f"{mount.path}{directory}/run/scratch", "x+b", buffering=0) as stream:
        with pause_processes(mount.process.pid):
            client.remove(f"{directory}/run/scratch")
        stream.write(b"data")
        assert (os.pread(stream.fileno(), 9, 0), os.fstat(stream.fileno()).st_nlink) == (b"data", 0)


def test_first_fstat_of_a_new_file_reflects_a_completed_write(path, client, directory):
    descriptor = os.open(path.with_name("new"), os.O_CREAT | os.O_EXCL | os.O_WRONLY)
    client.open(f"{directory}/new").append(b"data")
    size = os.fstat(descriptor).st_size
    os.close(descriptor)
    assert size == 4
