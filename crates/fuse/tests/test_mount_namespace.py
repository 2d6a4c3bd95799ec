"""Directories, renames, open flags and attributes."""

import ctypes
import errno
import os
import shutil
import signal
import stat
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
from cluster_fixtures import wait_until

import piecelog

AT_FDCWD, RENAME_NOREPLACE = -100, 1
RACE_THREAD_COUNT, RACE_ROUND_COUNT = 24, 3


@contextmanager
def pause_mount(mount):
    """Stops the mount while its callers are at arbitrary points of their system calls."""
    time.sleep(0.3)
    mount.process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        mount.process.send_signal(signal.SIGCONT)


@contextmanager
def allow_missing_name(replacement_started):
    """Accepts `ENOENT` only from a call that can have overlapped a replacement in two steps.

    The name is absent between the steps, and a request that the mount has sent before its pause
    can take effect then.
    """
    try:
        yield
    except FileNotFoundError:
        if not replacement_started.is_set():
            raise


def describe_tree(root):
    statuses = {path.relative_to(root): path.stat() for path in root.rglob("*")}
    return {path: (status.st_mode, status.st_mtime_ns) for path, status in statuses.items()}


def unlink_and_create(parent, _):
    os.unlink("data", dir_fd=parent)
    os.close(os.open("data", os.O_CREAT | os.O_WRONLY, dir_fd=parent))


def create_and_unlink(parent, _):
    os.close(os.open("new", os.O_CREAT | os.O_WRONLY, 0o600, dir_fd=parent))
    os.unlink("new", dir_fd=parent)


def remove_and_create_directory(parent, _):
    os.rmdir("empty", dir_fd=parent)
    os.mkdir("empty", dir_fd=parent)


def create_and_remove_directory(parent, _):
    os.mkdir("new", 0o700, dir_fd=parent)
    os.rmdir("new", dir_fd=parent)


def rename_twice(parent, _):
    os.rename("data", "new", src_dir_fd=parent, dst_dir_fd=parent)
    os.rename("new", "data", src_dir_fd=parent, dst_dir_fd=parent)


def look_up_marker(parent, _):
    with pytest.raises(FileNotFoundError):
        os.stat("marker", dir_fd=parent)


def list_names(parent, _):
    # `os.listdir` would fail in the `fstat` between these calls.
    descriptor, buffer = os.open(".", os.O_RDONLY, dir_fd=parent), ctypes.create_string_buffer(1024)
    ctypes.CDLL(None).getdents64(descriptor, buffer, len(buffer))
    os.close(descriptor)
    assert b"data" in buffer.raw and b"marker" not in buffer.raw


def set_file_attributes(_, file):
    os.chmod(file, 0o600)
    os.utime(file, (1, 1))


def set_directory_mode(parent, _):
    os.chmod(parent, 0o700)


def test_changes_are_visible_at_once_in_another_mount(paths):
    first, second = (path.parent for path in paths)
    assert not (second / "run").exists()
    (first / "run/output").mkdir(parents=True)
    for text in ("a", "longer", ""):
        (first / "run/output/log").write_text(text)
        assert (second / "run/output/log").stat().st_size == len(text)
        assert (second / "run/output/log").read_text() == text
    with pytest.raises(OSError) as error:
        (second / "run").rmdir()
    assert error.value.errno == errno.ENOTEMPTY
    shutil.rmtree(first / "run")
    (first / "run").write_text("now a file")
    assert (second / "run").read_text() == "now a file"
    assert sorted(os.listdir(second)) == ["grid", "run"]


def test_renamed_directory_keeps_its_open_descriptors(path):
    (path.parent / "old/inner").mkdir(parents=True)
    descriptor = os.open(path.parent / "old/inner", os.O_RDONLY)
    (path.parent / "old").rename(path.parent / "new")
    os.mkdir("leaf", dir_fd=descriptor)
    os.close(descriptor)
    assert os.listdir(path.parent / "new/inner") == ["leaf"]
    assert not (path.parent / "old").exists()


def test_descriptor_does_not_use_another_directory_that_takes_its_path(path, client, directory):
    client.create(f"{directory}/run/inner/data").write(0, b"first")
    descriptor = os.open(path.parent / "run/inner", os.O_RDONLY)
    client.rename(f"{directory}/run", f"{directory}/previous")
    client.create(f"{directory}/run/inner/data").write(0, b"second")
    assert os.stat("data", dir_fd=descriptor).st_size == len("first")
    os.unlink("data", dir_fd=descriptor)
    assert (path.parent / "run/inner/data").read_text() == "second"
    assert os.listdir(path.parent / "previous/inner") == []
    os.close(descriptor)


def test_descriptor_does_not_use_the_former_parent_of_its_directory(path, client, directory):
    for name in ("old", "new"):
        client.create(f"{directory}/{name}/data").write(0, name.encode())
    client.create_directory(f"{directory}/old/inner")
    descriptor = os.open(path.parent / "old/inner", os.O_RDONLY)
    client.rename(f"{directory}/old/inner", f"{directory}/new/inner")
    with pytest.raises(OSError) as error:
        os.unlink("../data", dir_fd=descriptor)
    assert error.value.errno == errno.ESTALE
    assert (path.parent / "new/inner").is_dir()
    os.unlink("../data", dir_fd=descriptor)
    assert [(path.parent / name / "data").exists() for name in ("old", "new")] == [True, False]
    os.close(descriptor)


@pytest.mark.parametrize(
    "operation",
    [
        unlink_and_create,
        create_and_unlink,
        remove_and_create_directory,
        create_and_remove_directory,
        rename_twice,
        look_up_marker,
        list_names,
        set_file_attributes,
        set_directory_mode,
    ],
)
def test_running_call_does_not_use_a_directory_that_takes_its_path(
    start_mount, client, directory, operation
):
    def create_entries(base, index):
        for name in ("run", "next"):
            client.create(f"{base}/{name}/{index}/data")
            client.create_directory(f"{base}/{name}/{index}/empty")
        client.create(f"{base}/next/{index}/marker")

    def repeat_beyond_replacement(descriptors):
        while not replaced.is_set():
            operation(*descriptors)
        operation(*descriptors)

    def open_descriptor(path):
        descriptor = os.open(path, os.O_RDONLY)
        stack.callback(os.close, descriptor)
        return descriptor

    mount, indexes, replaced = start_mount(), range(RACE_THREAD_COUNT), threading.Event()
    for round_index in range(RACE_ROUND_COUNT):
        base = f"{directory}/{round_index}"
        root = mount.path / base[1:]
        with ExitStack() as stack, ThreadPoolExecutor(RACE_THREAD_COUNT) as executor:
            list(executor.map(create_entries, [base] * RACE_THREAD_COUNT, indexes))
            expected = describe_tree(root / "next")
            descriptors = [
                [open_descriptor(root / f"run/{index}" / name) for name in (".", "data")]
                for index in indexes
            ]
            replaced.clear()
            results = executor.map(repeat_beyond_replacement, descriptors)
            try:
                with pause_mount(mount):
                    client.rename(f"{base}/run", f"{base}/previous")
                    client.rename(f"{base}/next", f"{base}/run")
            finally:
                replaced.set()
            list(results)
        assert describe_tree(root / "run") == expected


def test_running_call_by_absolute_path_applies_once_if_its_directory_is_replaced(
    start_mount, client, directory
):
    def create_until_stopped(index):
        names = []
        while not stop.is_set():
            name, create = f"{index}-{len(names)}", Path.mkdir if index % 2 else Path.touch
            with allow_missing_name(stop):
                create(root / "run" / name, 0o700, exist_ok=False)
                names.append(name)
        return names

    mount, stop = start_mount(), threading.Event()
    root = mount.path / directory[1:]
    client.create_directory(f"{directory}/run")
    with ThreadPoolExecutor(RACE_THREAD_COUNT) as executor:
        results = executor.map(create_until_stopped, range(RACE_THREAD_COUNT))
        with pause_mount(mount):
            stop.set()
            client.rename(f"{directory}/run", f"{directory}/previous")
            client.create_directory(f"{directory}/run")
    created = [(path.name, stat.S_IMODE(path.stat().st_mode)) for path in root.glob("*/*")]
    assert sorted(created) == sorted((name, 0o700) for names in results for name in names)


@pytest.mark.parametrize("is_directory", [False, True])
def test_removal_refuses_another_type_of_entry_that_takes_the_name(
    start_mount, client, directory, is_directory
):
    def create_and_remove(path):
        # `create` fails once the other type of entry has the name.
        with suppress(piecelog.AlreadyExistsError, IsADirectoryError, NotADirectoryError):
            while not replaced.is_set():
                create(path)
                with allow_missing_name(replaced):
                    remove(mount.path / path[1:])

    def replace_entry(path):
        while True:
            with suppress(piecelog.NotFoundError):
                client.remove(path)
            with suppress(piecelog.AlreadyExistsError):
                return create_other(path)

    create, create_other, remove = (
        (client.create_directory, client.create, os.rmdir)
        if is_directory
        else (client.create, client.create_directory, os.unlink)
    )
    mount, replaced = start_mount(), threading.Event()
    for round_index in range(RACE_ROUND_COUNT):
        paths = [f"{directory}/{round_index}/{index}/entry" for index in range(RACE_THREAD_COUNT)]
        replaced.clear()
        with ThreadPoolExecutor(RACE_THREAD_COUNT) as executor:
            results = executor.map(create_and_remove, paths)
            with pause_mount(mount):
                replaced.set()
                for path in paths:
                    replace_entry(path)
            list(results)
        assert [path for path in paths if not (mount.path / path[1:]).exists()] == []


def test_directory_that_another_machine_renamed_is_found_at_once(path, client, directory):
    client.create(f"{directory}/0/inner/data")
    for index in range(5):
        assert (path.parent / f"{index}/inner/data").exists()
        assert not (path.parent / f"{index - 2}/inner/data").exists()
        client.rename(f"{directory}/{index}", f"{directory}/{index + 1}")


def test_rename_with_and_without_replacement(path):
    source = path.with_name("source")
    source.write_text("new")
    libc = ctypes.CDLL(None, use_errno=True)
    assert libc.renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(path), RENAME_NOREPLACE) == -1
    assert ctypes.get_errno() == errno.EEXIST
    source.rename(path)
    path.rename(path)
    assert path.read_text() == "new"
    assert os.listdir(path.parent) == ["grid"]


def test_file_that_is_replaced_by_renames_always_opens(paths):
    def replace_repeatedly():
        for _ in range(60):
            paths[0].with_name("next").write_text("complete")
            paths[0].with_name("next").rename(paths[0])

    paths[0].write_text("complete")
    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(replace_repeatedly)
        while not writer.done():
            assert paths[1].read_text() == "complete"
        writer.result()


def test_exclusive_creation_has_one_winner(paths):
    def try_create(path):
        try:
            path.with_name("index").touch(exist_ok=False)
        except FileExistsError:
            return False
        return True

    with ThreadPoolExecutor(8) as executor:
        assert sum(executor.map(try_create, paths * 4)) == 1


def test_unlinked_file_stays_usable_until_it_is_closed(paths, file):
    def is_deleted():
        try:
            file.stat()
        except piecelog.NotFoundError:
            return True
        return False

    with paths[0].open("r+b", buffering=0) as stream:
        stream.write(b"before")
        paths[1].unlink()
        assert os.listdir(paths[0].parent) == []
        stream.write(b" after")
        assert os.pread(stream.fileno(), 100, 0) == b"before after"
        assert os.fstat(stream.fileno()).st_size == 12
    wait_until(is_deleted)


def test_modes_times_and_inode_numbers(paths):
    paths[0].write_text("data")
    paths[0].chmod(0o640)
    os.utime(paths[0], ns=(0, 1_234_567_891))
    status = paths[1].stat()
    assert (stat.S_IMODE(status.st_mode), status.st_mtime_ns) == (0o640, 1_234_567_891)
    assert [entry.inode() for entry in os.scandir(paths[1].parent)] == [status.st_ino]
    with paths[1].open("a") as stream:
        assert os.fstat(stream.fileno()).st_ino == status.st_ino
        stream.write("more")
    assert paths[0].stat().st_mtime > 1e9
    paths[0].with_name("private").touch(0o600)
    assert stat.S_IMODE(paths[1].with_name("private").stat().st_mode) == 0o600


def test_statfs_and_invalid_names(path):
    statistics = os.statvfs(path)
    assert 0 < statistics.f_bavail <= statistics.f_blocks
    for name, expected in [(b"x" * 256, errno.ENAMETOOLONG), (b"\xff", errno.EILSEQ)]:
        with pytest.raises(OSError) as error:
            os.mkdir(bytes(path.parent) + b"/" + name)
        assert error.value.errno == expected


def test_read_only_mount_refuses_changes(start_mount, file):
    with pytest.raises(OSError) as error:
        (start_mount("--read-only").path / file.path[1:]).write_text("x")
    assert error.value.errno == errno.EROFS


def test_missing_mount_point_is_named(cluster, tmp_path):
    command = ["piecelog", "mount", tmp_path / "absent", "--config", cluster.config]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 1
    assert "absent" in result.stderr


def test_replaced_path_always_exists(start_mount, republished_path):
    path = start_mount().path / republished_path[1:]
    for _ in range(300):
        assert (path.stat().st_size, path.read_bytes()) == (7, b"content")


def test_attributes_of_a_replaced_path_can_always_be_set(start_mount, republished_path):
    path = start_mount().path / republished_path[1:]
    for _ in range(100):
        path.chmod(0o600)
        os.utime(path, (1, 1))


def test_mode_of_a_replaced_file_changes_only_for_its_descriptor(paths):
    with paths[0].open("rb") as stream:
        paths[1].with_name("next").touch(0o640)
        paths[1].with_name("next").rename(paths[1])
        os.chmod(stream.fileno(), 0o600)
        assert stat.S_IMODE(os.stat(stream.fileno()).st_mode) == 0o600
    assert stat.S_IMODE(paths[0].stat().st_mode) == 0o640


def test_change_of_a_setuid_file_keeps_the_mode_that_another_machine_set(paths):
    paths[0].chmod(0o4777)
    with paths[0].open("r+b") as stream:
        paths[1].chmod(0o600)
        os.fchown(stream.fileno(), -1, -1)
    assert paths[1].stat().st_mode & 0o7777 == 0o600


def test_fstat_shows_a_mode_that_another_machine_set_after_a_rename(paths):
    with paths[0].open("r+b") as stream:
        paths[1].rename(paths[1].with_name("moved")).chmod(0o600)
        assert stat.S_IMODE(os.fstat(stream.fileno()).st_mode) == 0o600


def test_directory_that_another_machine_removed_has_no_entries(path, client, directory):
    client.create_directory(f"{directory}/run")
    with ExitStack() as stack:
        descriptor = os.open(path.with_name("run"), os.O_RDONLY)
        stack.callback(os.close, descriptor)
        client.remove(f"{directory}/run")
        with pytest.raises(OSError) as error:
            os.unlink("log", dir_fd=descriptor)
    assert error.value.errno == errno.ENOENT


def test_directory_that_another_machine_removed_has_no_links(path, client, directory):
    client.create_directory(f"{directory}/run")
    descriptor = os.open(path.with_name("run"), os.O_RDONLY)
    client.remove(f"{directory}/run")
    client.create(f"{directory}/run/log")
    assert (os.fstat(descriptor).st_nlink, os.listdir(descriptor)) == (0, [])
    with pytest.raises(FileNotFoundError):
        os.mkdir("new", dir_fd=descriptor)
    os.close(descriptor)


def test_two_machines_remove_one_tree(paths, client, directory):
    for _ in range(5):
        for index in range(40):
            client.create(f"{directory}/run/{index % 8}/{index % 3}/{index}")
        removals = [subprocess.Popen(["rm", "-rf", path.with_name("run")]) for path in paths]
        assert [removal.wait(timeout=120) for removal in removals] == [0, 0]
        assert not paths[0].with_name("run").exists()


def test_descriptor_changes_a_file_that_another_machine_moved_or_removed(paths):
    with paths[0].open("r+b") as first, paths[1].open("r+b") as second:
        moved = paths[1].rename(paths[1].with_name("moved"))
        os.fchmod(first.fileno(), 0o600)
        assert stat.S_IMODE(moved.stat().st_mode) == 0o600
        moved.unlink()
        os.fchmod(first.fileno(), 0o640)
        status = os.fstat(second.fileno())
    assert (stat.S_IMODE(status.st_mode), status.st_nlink) == (0o640, 0)
