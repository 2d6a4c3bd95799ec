"""Directories, renames, open flags and attributes."""

import ctypes
import errno
import os
import shutil
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_fixtures import wait_until

import piecelog

AT_FDCWD, RENAME_NOREPLACE = -100, 1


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
    for call in (os.stat, os.unlink):
        with pytest.raises(OSError) as error:
            call("data", dir_fd=descriptor)
        assert error.value.errno == errno.ESTALE
    assert (path.parent / "run/inner/data").read_text() == "second"
    assert (path.parent / "previous/inner/data").read_text() == "first"
    assert os.stat("data", dir_fd=descriptor).st_size == len("first")
    os.close(descriptor)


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
