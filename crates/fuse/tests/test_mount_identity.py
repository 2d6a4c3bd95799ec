"""No program takes one version or directory for another, and no lock mixes versions."""

import errno
import fcntl
import multiprocessing
import os
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from threading import Barrier, Event

import h5py
import pytest
from mount_calls import MIB, WITHOUT_FANOTIFY, expect_error


def test_hdf5_reads_several_versions_at_once(paths, file):
    with ExitStack() as stack:
        readers = []
        for step in range(3):
            with h5py.File(paths[1], "w") as writer:
                writer["step"] = step
            for suffix in ("", f"@{file.stat().version}"):
                readers.append(stack.enter_context(h5py.File(f"{paths[0]}{suffix}")))
        assert [reader["step"][()] for reader in readers] == [0, 0, 1, 1, 2, 2]


def get_inode_of_new_open(path):
    with open(path, "rb") as stream:
        return os.fstat(stream.fileno()).st_ino


def test_open_has_the_inode_of_its_path_unless_its_program_reads_another_version(path, file):
    inode = path.stat().st_ino
    with path.open("rb") as old:
        file.write(0, b"new")
        assert inode not in (get_inode_of_new_open(path), get_inode_of_new_open(f"{path}@"))
        child = multiprocessing.get_context("fork").Process(
            target=lambda: sys.exit(get_inode_of_new_open(path) == inode)
        )
        child.start()
        child.join()
        assert child.exitcode == 0
        # cp refuses a source whose inode differs between `stat` and `fstat`.
        for source in (path, f"{path}@1"):
            subprocess.run(["cp", source, path.with_name("copy")], stdin=old, check=True)
    assert get_inode_of_new_open(path) == path.stat().st_ino == inode


def test_copy_of_the_latest_version_onto_its_file_is_refused(path, file):
    file.write(0, b"data")
    assert subprocess.call(["cp", f"{path}@", path]) == 1
    assert file.read().data == b"data"
    with path.open("ab") as output:
        assert subprocess.call(["timeout", "10", "cat", f"{path}@"], stdout=output) == 1
    subprocess.check_call(["cp", f"{path}@", path.with_name("copy")])
    assert path.with_name("copy").read_bytes() == file.read().data == b"data"


@pytest.mark.parametrize("suffixes", [("", "@"), ("@", "")])
def test_pinned_and_latest_version_have_different_inodes(path, suffixes):
    with open(f"{path}{suffixes[0]}", "rb") as first:
        assert get_inode_of_new_open(f"{path}{suffixes[1]}") != os.fstat(first.fileno()).st_ino


@pytest.mark.parametrize("launcher", [[], WITHOUT_FANOTIFY])
def test_latest_version_with_a_private_inode_is_readable_without_fstat(start_mount, file, launcher):
    path = start_mount("--allow-cached-size", launcher=launcher).path / file.path[1:]
    with path.open("rb"), ExitStack() as stack:
        descriptor = os.open(f"{path}@", os.O_RDONLY)
        stack.callback(os.close, descriptor)
        file.write(0, b"x" * 2 * MIB)
        assert len(os.read(descriptor, 4 * MIB)) == 2 * MIB


def test_moved_tag_keeps_its_inode_unless_its_process_reads_the_old_version(path, file):
    name = f"{path}@latest"
    file.add_tag("latest", file.write(0, b"old"))
    inode = os.stat(name).st_ino
    file.add_tag("latest", file.write(0, b"mid"), replace=True)
    with open(name, "rb") as old:
        # cp compares these.
        assert os.fstat(old.fileno()).st_ino == inode
        file.add_tag("latest", file.write(0, b"new"), replace=True)
        assert inode not in (os.stat(name).st_ino, get_inode_of_new_open(name))
        assert int(subprocess.check_output(["stat", "--format=%i", name])) == inode


def test_hdf5_reads_several_versions_of_a_moving_tag_at_once(paths, file):
    with ExitStack() as stack:
        readers = []
        for step in range(3):
            with h5py.File(paths[1], "w") as writer:
                writer["step"] = step
            file.add_tag("latest", file.stat().version, replace=True)
            readers.append(stack.enter_context(h5py.File(f"{paths[0]}@latest")))
        assert [reader["step"][()] for reader in readers] == [0, 1, 2]


def test_sqlite_keeps_its_lock_while_it_reads_a_selected_version(paths, file):
    def connect(name, mode):
        uri = f"file:{name}?mode={mode}"
        return closing(sqlite3.connect(uri, uri=True, timeout=0, isolation_level=None))

    with connect(paths[0], "rw") as latest, connect(paths[1], "rw") as other:
        latest.executescript("CREATE TABLE cells (x); INSERT INTO cells VALUES (1), (2), (3)")
        with connect(f"{paths[0]}@{file.stat().version}", "ro") as selected:
            rows = selected.execute("SELECT x FROM cells")
            latest.executescript("BEGIN; SELECT x FROM cells")
            assert len(rows.fetchall()) == 3
        with pytest.raises(sqlite3.OperationalError, match="locked"):
            other.execute("INSERT INTO cells VALUES (4)")


def test_process_never_waits_for_its_own_lock_under_another_inode(path):
    # Beside a pinned version, `NAME@` has a number of its own.
    with path.open("rb"), open(f"{path}@", "rb") as reader, path.open("r+b") as writer:
        fcntl.lockf(reader, fcntl.LOCK_SH)
        with expect_error(errno.EDEADLK):
            fcntl.lockf(writer, fcntl.LOCK_EX)


def test_process_upgrades_its_lock_of_the_latest_version_through_a_writer(paths):
    def upgrade_lock():
        with open(f"{paths[0]}@", "rb") as reader, paths[0].open("r+b") as writer:
            fcntl.lockf(reader, fcntl.LOCK_SH)
            fcntl.lockf(writer, fcntl.LOCK_EX)
            with paths[1].open("rb") as other, pytest.raises(BlockingIOError):
                fcntl.lockf(other, fcntl.LOCK_SH | fcntl.LOCK_NB)

    child = multiprocessing.get_context("fork").Process(target=upgrade_lock)
    child.start()
    child.join(60)
    child.kill()
    assert child.exitcode == 0


@pytest.mark.parametrize("is_closed", [False, True])
def test_lock_keeps_the_version_that_its_process_has_passed_on(path, file, is_closed):
    file.write(0, b"1" * 4 * MIB)
    with (
        path.open("rb") as source,
        subprocess.Popen(["dd", "bs=64K"], stdin=source, stdout=subprocess.PIPE) as child,
    ):
        if is_closed:
            source.close()
        content = child.stdout.read(MIB)
        file.write(0, b"2" * 4 * MIB)
        with path.open("r+b") as stream:
            fcntl.lockf(stream, fcntl.LOCK_SH)
        assert (content + child.stdout.read()).count(b"1") == 4 * MIB


def test_read_of_another_thread_never_spans_the_versions_of_a_lock(path, file):
    def read_until_stopped():
        while not stop.is_set():
            try:
                data = os.pread(reader.fileno(), size, 0)
                assert (len(data), data[0], data[-1]) == (size, 0, 0)
            except OSError as error:
                assert error.errno == errno.ESTALE
            os.posix_fadvise(reader.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    size, stop = 16 * MIB, Event()
    file.truncate(size)
    with path.open("rb") as reader, ThreadPoolExecutor() as executor:
        reader.read(1)
        results = [executor.submit(read_until_stopped) for _ in range(2)]
        try:
            for index in range(1, 21):
                file.writev([(0, bytes([index])), (size - 1, bytes([index]))])
                with path.open("rb") as other:
                    fcntl.lockf(other, fcntl.LOCK_SH)
                    assert other.read(1)[0] == index
        finally:
            stop.set()
        for result in results:
            result.result()


def test_directory_keeps_its_inode_through_a_rename(paths):
    current, previous = paths[0].with_name("current"), paths[0].with_name("previous")
    current.mkdir()
    inode = current.stat().st_ino
    current.rename(previous)
    current.mkdir()
    assert current.stat().st_ino != inode == previous.stat().st_ino
    assert all(entry.inode() == entry.stat().st_ino for entry in os.scandir(paths[1].parent))


def test_rewound_directory_shows_later_changes(paths):
    descriptor = os.open(paths[0].parent, os.O_RDONLY)
    try:
        assert os.listdir(descriptor) == ["grid"]
        paths[1].rename(paths[1].with_name("moved"))
        assert os.listdir(descriptor) == ["moved"]
    finally:
        os.close(descriptor)


def test_only_one_mount_renames_a_directory(paths):
    """The delay moves the first rename through all steps of the second."""

    def claim_job(path, delay):
        path.stat()
        barrier.wait(60)
        time.sleep(delay)
        with suppress(FileNotFoundError):
            return path.rename(path.with_suffix(".running"))

    barrier = Barrier(2)
    with ThreadPoolExecutor(2) as executor:
        for index in range(40):
            jobs = [path.with_name(str(index)) for path in paths]
            jobs[0].mkdir()
            assert list(executor.map(claim_job, jobs, [0, 0.1 * 0.85**index])).count(None) == 1


def test_rmdir_does_not_hide_the_directory_that_had_its_path(paths):
    first, second = (path.with_name("output") for path in paths)
    first.mkdir()
    with (first / "log").open("wb"):
        second.rename(second.with_name("previous"))
        second.mkdir()
        first.rmdir()
        assert os.listdir(first.with_name("previous")) == ["log"]
