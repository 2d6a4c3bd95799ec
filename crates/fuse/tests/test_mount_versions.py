"""Each write call is one version, and each reader sees one version."""

import contextlib
import errno
import mmap
import os
import platform
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from cluster_fixtures import wait_until
from mount_calls import WITHOUT_PTRACE, open_failing

MIB = 1 << 20
RWF_NOAPPEND = 0x20


@pytest.mark.parametrize("size", [1, 720, MIB - 4096, MIB - 1, MIB, MIB + 1, 40 * MIB + 3])
def test_write_is_one_version(path, file, size):
    data = random.Random(size).randbytes(size)
    with path.open("r+b", buffering=0) as stream:
        assert os.pwrite(stream.fileno(), data, 5) == size
        assert file.read(5) == (1, data)
        assert os.pread(stream.fileno(), size + 100, 0) == bytes(5) + data
    assert path.read_bytes() == bytes(5) + data


def test_vectored_write_is_one_version(path, file):
    rows = [bytes([index % 256]) * 720 for index in range(1000)]
    with path.open("r+b", buffering=0) as stream:
        assert os.pwritev(stream.fileno(), rows, 0) == 720_000
        file.append(b"other")
        os.pwritev(stream.fileno(), [b"end"], 0, os.RWF_APPEND)
    assert file.read() == (3, b"".join(rows) + b"otherend")


def test_large_write_from_a_mapping_of_the_same_mount(path, file):
    data = random.Random(2).randbytes(3 * MIB)
    file.write(0, data)
    with path.open("ab", buffering=0) as stream:
        assert stream.write(np.memmap(path, mode="r")) == len(data)
    assert file.read() == (2, data * 2)


def test_copy_within_the_mount_is_one_version(path, file, client):
    data = random.Random(1).randbytes(9 * MIB)
    file.write(0, data)
    with path.open("rb") as source, path.with_suffix(".copy").open("wb") as target:
        assert os.copy_file_range(source.fileno(), target.fileno(), 1 << 30) == len(data)
    assert client.open(f"{file.path}.copy").read() == (1, data)


def test_large_reads_and_writes_never_mix_versions(paths, file):
    size = 3 * MIB + 1

    def write_and_read(value):
        with paths[value % 2].open("r+b", buffering=0) as stream:
            for _ in range(8):
                os.pwrite(stream.fileno(), bytes([value]) * size, 0)
                for data in (os.pread(stream.fileno(), size, 0), paths[0].read_bytes()):
                    assert data.count(data[:1]) == size

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(write_and_read, range(4)))
    assert file.stat().version == 32


def test_readers_and_their_mappings_keep_their_own_versions(path, file):
    file.write(0, b"1" * 5 * MIB)
    with path.open("rb", buffering=0) as old, path.open("r+b", buffering=0) as latest:
        old_mapping = np.memmap(path, mode="r")
        assert old.read(1) == latest.read(1) == b"1"
        with file.begin_transaction("replace") as transaction:
            transaction.write(0, b"2" * MIB)
        assert np.memmap(path, mode="r").tobytes() == b"2" * MIB
        assert latest.read(1) == b"2"
        assert (old.seek(0, os.SEEK_END), latest.seek(0, os.SEEK_END)) == (5 * MIB, MIB)
        assert os.pread(old.fileno(), 6 * MIB, 0) == old_mapping.tobytes() == b"1" * 5 * MIB


def test_shared_mapping_of_a_writable_descriptor_is_refused(path, file):
    file.truncate(4096)
    with path.open("r+b") as stream, pytest.raises(OSError) as error:
        mmap.mmap(stream.fileno(), 4096)
    assert error.value.errno == errno.ENODEV
    with path.open("r+b") as stream:
        assert mmap.mmap(stream.fileno(), 4096, access=mmap.ACCESS_COPY).read() == bytes(4096)


def test_path_names_a_version_or_tag(path, file):
    file.write(0, b"one")
    file.add_tag("step-1")
    file.write(0, b"three")
    for selector in ("1", "step-1", "step-*"):
        assert path.with_name(f"grid@{selector}").stat().st_size == 3
        assert path.with_name(f"grid@{selector}").read_text() == "one"
    assert not path.with_name("grid@9").exists()
    with pytest.raises(OSError) as error:
        path.with_name("grid@1").write_text("x")
    assert error.value.errno == errno.EROFS


def test_path_with_an_empty_selector_follows_a_growing_file(path, file):
    with path.with_name("grid@").open("rb", buffering=0) as stream:
        for data in (b"first", b"second"):
            assert stream.read(100) == b""
            file.append(data)
            assert stream.read(100) == data


def test_truncation_and_holes(path, file):
    file.write(0, b"abcdef")
    os.truncate(path, 4)
    with path.open("r+b", buffering=0) as stream:
        stream.truncate(6)
        assert stream.read() == b"abcd\0\0"
    path.open("wb").close()
    assert file.read() == (4, b"")


@pytest.mark.parametrize("buffers", [[bytes(3 * MIB)], [b"row"] * 1000], ids=["large", "vectored"])
def test_failed_write_of_several_requests_returns_its_error(path, file, buffers):
    with open_failing(path, "r+b", errno.ESTALE) as stream:
        file.restore(0, fence=True)
        for _ in range(2):
            with pytest.raises(OSError) as error:
                os.writev(stream.fileno(), buffers)
            assert error.value.errno == errno.ESTALE
    assert file.read() == (1, b"")


def test_call_can_override_the_append_mode(path, file):
    file.write(0, b"old content")
    with path.open("ab") as stream:
        try:
            os.pwritev(stream.fileno(), [b"new"], 0, RWF_NOAPPEND)
        except OSError as error:
            assert error.errno == errno.EOPNOTSUPP
            pytest.skip("RWF_NOAPPEND needs Linux 6.9")
    assert file.read().data == b"new content"


def test_file_size_limit_shortens_a_write(path, file):
    script = """import os, resource, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
for limit, data in ((4, b"a" * 10), (7, b"b" * 3)):
    resource.setrlimit(resource.RLIMIT_FSIZE, (limit, 7))
    print(os.write(descriptor, data))"""
    assert subprocess.check_output([sys.executable, "-c", script, path]).split() == [b"4", b"3"]
    assert file.read() == (2, b"aaaabbb")


def test_write_from_a_partly_unreadable_buffer_stores_nothing(path, file):
    with path.open("r+b", buffering=0) as stream, mmap.mmap(-1, MIB, prot=0) as unreadable:
        with pytest.raises(OSError) as error:
            os.writev(stream.fileno(), [bytes(2 * MIB), unreadable])
        assert error.value.errno == errno.EFAULT
        stream.write(b"next")
    assert file.read() == (1, b"next")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root has a capability to drop")
def test_call_of_unknown_length_is_refused_by_default(start_mount, file):
    file.write(0, b"data")
    path = start_mount(launcher=WITHOUT_PTRACE).path / file.path[1:]
    with open_failing(path, "r+b", errno.EPERM) as stream:
        for operation in (lambda: stream.write(b"x"), stream.read, stream.truncate):
            with pytest.raises(PermissionError):
                operation()
    assert path.read_bytes() == b"data"

    path = start_mount("--allow-split-calls", launcher=WITHOUT_PTRACE).path / file.path[1:]
    path.write_bytes(bytes(3 * MIB))
    assert file.read().data == bytes(3 * MIB)
    with path.open("r+b") as stream:
        stream.truncate(1)
    assert file.stat().size == 1


def test_outage_does_not_shorten_a_read_of_the_latest_version(start_mount, private_cluster):
    path = start_mount("--timeout", "10s", cluster=private_cluster).path / "grid"
    data, buffer = b"a" * (128 * MIB), bytearray(128 * MIB)
    path.write_bytes(data)
    with path.open("r+b", buffering=0) as stream, ThreadPoolExecutor() as executor:
        read = executor.submit(stream.readinto, buffer)
        while not buffer[0] and not read.done():
            time.sleep(0.001)
        for index in range(3):
            private_cluster.kill_node(index)
        byte_count = read.result()
        private_cluster.start()
    assert byte_count == len(data) and buffer == data


def test_very_large_read_of_a_snapshot_returns_its_version(path, file):
    data = random.Random(1).randbytes(80 * MIB + 3)
    file.write(0, data)
    with path.open("rb", buffering=0) as stream:
        file.truncate(0)
        assert os.pread(stream.fileno(), 40 * MIB, 30 * MIB + 1) == data[30 * MIB + 1 :][: 40 * MIB]
        assert stream.read(100 * MIB) == data


@pytest.mark.skipif(os.geteuid() != 0, reason="only the readahead of root uses helper threads")
def test_killed_mount_exits_during_a_very_large_read(cluster, file, tmp_path):
    def is_holding_the_file():
        with contextlib.suppress(OSError):
            descriptors = Path(f"/proc/{mount.pid}/task").glob("*/fd/*")
            return any("grid" in os.readlink(descriptor) for descriptor in descriptors)

    def count_read_bytes():
        assert reader.poll() is None
        return int(Path(f"/proc/{reader.pid}/io").read_text().split()[1])

    file.truncate(1 << 40)
    mount = subprocess.Popen(["piecelog", "mount", tmp_path], env=cluster.get_environment())
    try:
        wait_until(tmp_path.is_mount)
        reader = subprocess.Popen(["dd", f"if={tmp_path}{file.path}", "of=/dev/null", "bs=256M"])
        # The mount also holds the file for the event of the first read, which a kill denies.
        wait_until(lambda: count_read_bytes() >= 256 * MIB)
        wait_until(is_holding_the_file)
        mount.kill()
        assert mount.wait(60) != 0
        try:
            if tuple(map(int, platform.release().split(".")[:2])) < (6, 9):
                # Without a successor, the read fails. It must not report the end of the file.
                assert reader.wait(60) == 1
            else:
                # The count rises when a call returns, so the interrupted call and another complete.
                min_byte_count = count_read_bytes() + 512 * MIB
                wait_until(lambda: count_read_bytes() >= min_byte_count)
        finally:
            reader.kill()
            reader.wait(60)
    finally:
        mount.kill()
        subprocess.run(["umount", "--force", "--lazy", tmp_path], check=True)


def test_removed_batch_option_names_its_alternative(cluster, tmp_path):
    command = ["piecelog", "mount", tmp_path, "--batch-writes"]
    environment = cluster.get_environment()
    result = subprocess.run(
        command, env=environment, check=False, capture_output=True, text=True, timeout=60
    )
    assert result.returncode == 1
    assert "--batch-writes has been removed" in result.stderr and "omit it" in result.stderr
