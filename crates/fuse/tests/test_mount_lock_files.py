"""Batched writes under the lock of another file."""

import fcntl
import subprocess

import pytest


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
@pytest.mark.parametrize("change", ["unlink", "move", "replace"])
def test_removal_of_a_lock_file_commits_the_batches_that_it_protects(
    start_mount, file, lock, change
):
    path = start_mount("--batch-writes").path / file.path[1:]
    lock_path, other_path = path.with_name("lock"), path.with_name("other")
    other_path.touch()
    with path.open("r+b", buffering=0) as stream, lock_path.open("wb") as lock_file:
        lock(lock_file, fcntl.LOCK_EX)
        stream.write(b"locked")
        assert file.stat().version == 0
        if change == "unlink":
            lock_path.unlink()
        elif change == "move":
            lock_path.rename(other_path)
        else:
            other_path.rename(lock_path)
        assert file.read().data == b"locked"


def test_release_of_a_flock_that_a_child_took_commits_the_batch_of_its_parent(start_mount, file):
    path = start_mount("--batch-writes").path / file.path[1:]
    with path.with_name("lock").open("wb") as lock_file:
        subprocess.check_call(["flock", "0"], stdin=lock_file)
        with path.open("r+b", buffering=0) as stream:
            stream.write(b"locked")
            assert file.stat().version == 0
            fcntl.flock(lock_file, fcntl.LOCK_UN)
            assert file.read().data == b"locked"
