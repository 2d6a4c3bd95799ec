"""The readers of a fixed version share one page cache, and other readers do not."""

import ctypes
import fcntl
import mmap
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster_fixtures import is_expired, wait_until
from mount_calls import MIB, read_with_sendfile
from test_mount_resumption import KERNEL_VERSION

DATA = bytes(range(256)) * (2 * MIB // 256)


def count_cached_pages(stream):
    with mmap.mmap(stream.fileno(), 0, access=mmap.ACCESS_COPY) as mapping:
        flags = (ctypes.c_ubyte * (len(mapping) // mmap.PAGESIZE))()
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        assert ctypes.CDLL(None).mincore(address, ctypes.c_size_t(len(mapping)), flags) == 0
        return sum(flag & 1 for flag in flags)


@pytest.fixture(params=["number", "directory tag"])
def fixed_path(request, path, file, client, directory):
    """The path of a version with `DATA`, which a later version has superseded."""
    file.write(0, DATA)
    client.add_directory_tag(directory, "step-1")
    file.write(0, b"new")
    return Path(f"{path}@1" if request.param == "number" else f"{path.parent}@step-1/{path.name}")


def test_reader_finds_the_pages_of_another_process(fixed_path, path):
    with fixed_path.open("rb") as first, path.open("rb") as latest:
        assert count_cached_pages(first) == 0
        assert subprocess.check_output(["cat", fixed_path]) == DATA
        with fixed_path.open("rb") as second:
            page_count = len(DATA) // mmap.PAGESIZE
            assert list(map(count_cached_pages, (first, second, latest))) == [page_count] * 2 + [0]
            first.close()
            assert second.read() == DATA and latest.read() == b"new" + DATA[3:]


def test_concurrent_readers_get_the_whole_version_and_one_inode_number(fixed_path):
    def read_version(index):
        with fixed_path.open("rb") as stream:
            if index % 2:
                fcntl.flock(stream, fcntl.LOCK_SH)
            assert DATA.startswith(prefix := read_with_sendfile(stream.fileno())) and prefix
            assert stream.read() == DATA
            return os.fstat(stream.fileno()).st_ino

    with ThreadPoolExecutor(8) as executor:
        assert set(executor.map(read_version, range(64))) == {fixed_path.stat().st_ino}


def test_each_name_of_an_open_version_has_its_own_mode(paths, file, client, directory):
    file.write(0, DATA)
    names = [Path(f"{paths[0].parent}@step-{step}/{paths[0].name}") for step in (1, 2)]
    with Path(f"{paths[0]}@1").open("rb") as stream:
        for step, mode in [(1, 0o640), (2, 0o604)]:
            paths[1].chmod(mode)
            client.add_directory_tag(directory, f"step-{step}")
            assert os.stat(stream.name).st_mode & 0o777 == mode
    with names[0].open("rb") as first, names[1].open("rb") as second:
        modes = [os.fstat(stream.fileno()).st_mode & 0o777 for stream in (first, second)]
        assert modes == [0o640, 0o604] and first.read() == second.read() == DATA


def test_second_reader_keeps_the_pin_of_a_closed_first_reader(fixed_path, file, client, directory):
    with fixed_path.open("rb") as first, fixed_path.open("rb") as second:
        first.close()
        client.remove_directory_tag(directory, "step-1")
        file.write(0, b"newer")
        file.set_retention(0, 0)
        wait_until(lambda: is_expired(file, 2))
        assert second.read() == DATA
    wait_until(lambda: is_expired(file, 1))
    with pytest.raises(OSError, match="Stale"):
        fixed_path.read_bytes()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a reader as another user")
def test_cached_pages_are_refused_after_a_chmod_on_another_mount(start_mount, file):
    file.write(0, DATA)
    reader, writer = (start_mount("--allow-other").path / file.path[1:] for _ in range(2))
    command = ["cat", f"{reader.name}@1"]
    with open(f"{reader}@1", "rb") as stream:
        assert stream.read() == DATA
        for mode, expected in [(0o644, DATA), (0o600, b""), (0o644, DATA)]:
            writer.chmod(mode)
            result = subprocess.run(
                command, cwd=reader.parent, user=2001, capture_output=True, check=False
            )
            assert result.stdout == expected


@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="Linux cannot resend requests")
def test_shared_readers_continue_after_a_kill_of_the_mount(start_mount, file):
    for data in (DATA, b"new"):
        file.write(0, data)
    mount = start_mount()
    open_path, closed_path = (Path(f"{mount.path}{file.path}@{version}") for version in (1, 2))
    assert closed_path.read_bytes() == b"new" + DATA[3:]
    with open_path.open("rb") as first, open_path.open("rb") as second:
        mount.kill()
        assert closed_path.stat().st_size == len(DATA)
        first.close()
        assert second.read() == open_path.read_bytes() == DATA
        assert closed_path.read_bytes() == b"new" + DATA[3:]
