"""Every call that changes a file respects other writers, locks, fences and batches."""

import errno
import fcntl
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from threading import Barrier

import h5py
import pytest
from cluster_fixtures import wait_until
from mount_calls import FLOCK_STRUCTURE, MIB, expect_error

import piecelog


def test_fallocate_extends_a_file_in_one_version_and_never_shrinks_it(path, file):
    file.write(0, b"data")
    with path.open("r+b", buffering=0) as stream:
        for length in (MIB, 10):
            os.posix_fallocate(stream.fileno(), 4, length)
        assert stream.read() == b"data" + bytes(MIB)
    assert file.stat().version == 2
    assert subprocess.call(["fallocate", "--punch-hole", "--length=4", path]) == 1


def test_fallocate_keeps_concurrent_writes(paths, file):
    def run_worker(path, change_block):
        with path.open("r+b") as stream:
            for offset in range(0, 50 * 4096, 4096):
                barrier.wait(60)
                change_block(stream.fileno(), offset)

    barrier = Barrier(2)
    changes = [
        lambda descriptor, offset: os.posix_fallocate(descriptor, offset, 4096),
        lambda descriptor, offset: os.pwrite(descriptor, b"x" * 4096, offset),
    ]
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(run_worker, paths, changes))
    assert file.read().data.count(b"x") == 50 * 4096


def test_fenced_descriptor_changes_neither_size_nor_attributes(path, file):
    with path.open("r+b") as stream:
        file.restore(0, fence=True)
        with expect_error(errno.ESTALE):
            os.posix_fallocate(stream.fileno(), 0, 1)
        with expect_error(errno.ESTALE):
            os.utime(stream.fileno(), (1, 1))


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_expired_lock_forbids_changes_by_path(private_cluster, start_mount, lock):
    paused_mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    path, replacement = paused_mount.path / "grid", paused_mount.path / "grid.new"
    replacement.write_bytes(b"stale")
    with path.open("w+b") as first, (other_mount.path / "grid").open("r+b", buffering=0) as second:
        lock(first, fcntl.LOCK_EX)
        paused_mount.process.send_signal(signal.SIGSTOP)
        try:
            lock(second, fcntl.LOCK_EX)
            second.write(b"second")
        finally:
            paused_mount.process.send_signal(signal.SIGCONT)
        with path.open("r+b", buffering=0) as reopened:
            for change_file in (
                lambda: path.open("wb"),
                lambda: os.truncate(path, 0),
                lambda: reopened.write(b"stale"),
                lambda: os.posix_fallocate(reopened.fileno(), 0, 100),
                lambda: replacement.rename(path),
                lambda: path.rename(replacement),
                lambda: os.utime(path, (1, 1)),
                path.unlink,
            ):
                with expect_error(errno.ESTALE):
                    change_file()
            lock(first, fcntl.LOCK_UN)
            reopened.write(b"S")
    assert path.read_bytes() == b"Second"


def test_synchronous_write_commits_its_batch(start_mount, file):
    path = start_mount("--batch-writes").path / file.path[1:]
    cases = [(os.O_SYNC, 0), (os.O_DSYNC, 0), (0, os.RWF_DSYNC), (0, os.RWF_SYNC)]
    for index, (open_flags, write_flags) in enumerate(cases):
        with open(os.open(path, os.O_WRONLY | open_flags), "wb") as stream:
            os.pwritev(stream.fileno(), [bytes(2 * MIB)], index, write_flags)
            assert file.stat()[:2] == (index + 1, 2 * MIB + index)


def test_truncating_open_and_rename_follow_batched_writes(start_mount, file):
    path = start_mount("--batch-writes").path / file.path[1:]
    with path.open("wb", buffering=0) as stream:
        stream.write(b"old")
        path.write_bytes(b"new")
        stream.write(b"er")
        path.rename(path.with_name("published"))
        assert file.read().data == b"newer"


def test_rename_of_a_directory_follows_the_batched_writes_below_it(start_mount, file):
    path = start_mount("--batch-writes").path / file.path[1:]
    with path.open("wb", buffering=0) as stream:
        stream.write(b"data")
        path.parent.rename(path.parent.with_suffix(".published"))
        assert file.read().data == b"data"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_rename_commits_the_batches_of_a_directory_that_another_client_has_moved(
    start_mount, client, directory, file
):
    path = start_mount("--batch-writes").path / file.path[1:]
    path.with_name("run").mkdir()
    with (
        path.open("wb", buffering=0) as unrelated,
        (path.parent / "run/grid").open("wb", buffering=0) as stream,
    ):
        unrelated.write(b"data")
        stream.write(b"data")
        client.rename(f"{directory}/run", f"{directory}/moved")
        path.with_name("moved").rename(path.with_name("published"))
        assert client.open(f"{directory}/published/grid").read().data == b"data"
        assert file.stat().version == 0


def test_fenced_batch_replaces_no_file(start_mount, file):
    path = start_mount("--batch-writes").path / file.path[1:]
    target = path.with_name("result")
    target.write_bytes(b"confirmed")
    descriptor = os.open(path, os.O_WRONLY)
    try:
        os.write(descriptor, b"new")
        file.restore(0, fence=True)
        with expect_error(errno.ESTALE):
            path.rename(target)
    finally:
        with expect_error(errno.ESTALE):
            os.close(descriptor)
    assert target.read_bytes() == b"confirmed"


@pytest.mark.parametrize("source", ["file", "directory"])
def test_fenced_batch_is_not_renamed_to_a_new_name(start_mount, client, file, source):
    mount = start_mount("--batch-writes")
    path = mount.path / file.path[1:]
    source_path = path if source == "file" else path.parent
    target_path = source_path.with_suffix(".new")
    descriptor = os.open(path, os.O_WRONLY)
    try:
        os.write(descriptor, b"new")
        file.restore(0, fence=True)
        with expect_error(errno.ESTALE):
            source_path.rename(target_path)
    finally:
        with expect_error(errno.ESTALE):
            os.close(descriptor)
    assert client.open(file.path).read().data == b""
    assert source_path.exists() and not target_path.exists()


def test_rename_commits_no_batch_of_an_unrelated_moved_file(start_mount, client, file):
    path = start_mount("--batch-writes").path / file.path[1:]
    path.with_name("empty").mkdir()
    with path.open("wb", buffering=0) as stream:
        stream.write(b"data")
        client.rename(file.path, f"{file.path}.moved")
        path.with_name("empty").rename(path.with_name("renamed"))
        assert file.stat().version == 0


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a known issue")
def test_fenced_batch_blocks_no_rename_of_a_new_directory(start_mount, client, directory, file):
    path = start_mount("--batch-writes").path / file.path[1:]
    descriptor = os.open(path, os.O_WRONLY)
    try:
        os.write(descriptor, b"old")
        file.restore(0, fence=True)
        client.remove(file.path)
        client.remove(directory)
        client.create_directory(directory)
        try:
            path.parent.rename(path.parent.with_suffix(".old"))
        except OSError as error:
            if error.errno == errno.ESTALE:
                pytest.fail("the rename of the new directory failed with ESTALE")
            raise
    finally:
        with expect_error(errno.ESTALE):
            os.close(descriptor)


@pytest.mark.skipif(os.geteuid() != 0, reason="umount needs root")
def test_sigterm_after_a_lazy_unmount_commits_batches(start_mount, file):
    mount = start_mount("--batch-writes")
    descriptor = os.open(mount.path / file.path[1:], os.O_WRONLY)
    # A child process would commit the batch by closing its copy of the descriptor.
    subprocess.check_call(["umount", "--lazy", mount.path])
    os.write(descriptor, b"data")
    mount.stop()
    with expect_error(errno.ENOTCONN):
        os.close(descriptor)
    assert file.read().data == b"data"


def test_batch_does_not_overwrite_a_later_write_of_another_descriptor(start_mount, file):
    path = start_mount("--batch-writes").path / file.path[1:]
    with path.open("r+b", buffering=0) as first, path.open("r+b", buffering=0) as second:
        first.write(b"old")
        os.pwrite(second.fileno(), b"er", 3)
        assert file.stat().version == 0
        second.write(b"new")
    assert file.read().data == b"newer"


def test_failed_batch_affects_only_its_descriptor(start_mount, file):
    path = start_mount("--batch-writes").path / file.path[1:]
    descriptor = os.open(path, os.O_WRONLY)
    try:
        os.write(descriptor, b"old")
        file.restore(0, fence=True)
        path.touch()
        with path.open("wb") as stream:
            fcntl.flock(stream, fcntl.LOCK_EX)
            stream.write(b"new")
    finally:
        with expect_error(errno.ESTALE):
            os.close(descriptor)
    assert file.read().data == b"new"


def test_sigterm_does_not_repeat_the_error_of_a_close(start_mount, file):
    mount = start_mount("--batch-writes")
    descriptor = os.open(mount.path / file.path[1:], os.O_WRONLY)
    # The duplicate delays the release of the file, which is otherwise asynchronous.
    duplicate = os.dup(descriptor)
    try:
        os.write(descriptor, b"old")
        file.restore(0, fence=True)
        with expect_error(errno.ESTALE):
            os.close(descriptor)
        mount.stop()
    finally:
        with pytest.raises(OSError):
            os.close(duplicate)


def stop_mount_after_lost_batch(cluster, tmp_path, file, close_implicitly):
    """Return the exit status of a mount whose failed batch `close_implicitly` has closed."""
    (path := tmp_path / "mount").mkdir()
    command = ["piecelog", "mount", path, "--batch-writes", "--allow-cached-size"]
    with ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen(command, env=cluster.get_environment()))
        stack.callback(process.terminate)
        wait_until(path.is_mount)
        descriptor = os.open(path / file.path[1:], os.O_WRONLY)
        os.write(descriptor, b"old")
        file.restore(0, fence=True)
        close_implicitly(descriptor)
    with pytest.raises(OSError):
        os.close(descriptor)
    return process.returncode


def test_sigterm_reports_a_lost_batch_that_only_a_child_has_closed(cluster, tmp_path, file):
    def run_child(_):
        subprocess.check_call(["true"])

    assert stop_mount_after_lost_batch(cluster, tmp_path, file, run_child) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_sigterm_reports_a_lost_batch_that_only_dup2_has_closed(cluster, tmp_path, file):
    def replace_duplicate(descriptor):
        with open(os.devnull) as stream:
            os.close(os.dup2(stream.fileno(), os.dup(descriptor)))

    assert stop_mount_after_lost_batch(cluster, tmp_path, file, replace_duplicate) == 1


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
@pytest.mark.parametrize("failure", ["fence", "expiry"])
@pytest.mark.parametrize("first_call", ["unlock", "fsync"])
def test_unlock_takes_effect_after_a_failed_batch(
    private_cluster, start_mount, lock, failure, first_call
):
    mount = start_mount("--batch-writes", cluster=private_cluster)
    path, other_path = mount.path / "grid", start_mount(cluster=private_cluster).path / "grid"
    with piecelog.connect(private_cluster.config) as client:
        file = client.create("/grid")
        with other_path.open("r+b") as successor:
            descriptor = os.open(path, os.O_WRONLY)
            try:
                lock(descriptor, fcntl.LOCK_EX)
                os.write(descriptor, b"old")
                if failure == "fence":
                    file.restore(0, fence=True)
                else:
                    mount.process.send_signal(signal.SIGSTOP)
                    try:
                        lock(successor, fcntl.LOCK_EX)
                    finally:
                        mount.process.send_signal(signal.SIGCONT)
                    lock(successor, fcntl.LOCK_UN)
                with pytest.raises(OSError) as error:
                    if first_call == "unlock":
                        lock(descriptor, fcntl.LOCK_UN)
                    else:
                        os.fsync(descriptor)
                assert error.value.errno in (errno.ESTALE, errno.EIO)
                if first_call == "fsync":
                    lock(descriptor, fcntl.LOCK_UN)
                lock(successor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                path.write_bytes(b"new")
                lock(descriptor, fcntl.LOCK_UN)
            finally:
                with pytest.raises(OSError):
                    os.close(descriptor)
        assert file.read().data == b"new"


def test_creating_open_truncates_no_write_that_follows_the_creation(path, client, directory):
    def append_once_created(name):
        while True:
            with suppress(piecelog.NotFoundError):
                return client.open(f"{directory}/{name}").append(b"data")

    with ThreadPoolExecutor(16) as executor:
        for start in range(0, 40, 8):
            names = [str(index) for index in range(start, start + 8)]
            appends = executor.map(append_once_created, names)
            list(executor.map(lambda name: path.with_name(name).write_bytes(b""), names))
            list(appends)
            assert [path.with_name(name).read_bytes() for name in names] == [b"data"] * 8


def test_zeros_stay_in_their_batch_unless_they_follow_a_seek_to_the_end(start_mount, file):
    path = start_mount("--batch-writes").path / file.path[1:]
    with path.open("r+b", buffering=0) as stream:
        stream.write(bytes(4))
        stream.seek(0, os.SEEK_END)
        for data in (bytes(4), b"data", bytes(4)):
            stream.write(data)
        assert file.stat().version == 0


@pytest.mark.parametrize("release", ["unlock", "downgrade", "close"])
def test_release_of_a_lock_commits_the_batches_that_it_protects(start_mount, file, release):
    path = start_mount("--batch-writes").path / file.path[1:]
    with path.open("r+b", buffering=0) as stream, path.with_name("lock").open("w+b") as lock_file:
        stream.write(b"un")
        fcntl.lockf(lock_file, fcntl.LOCK_EX)
        fcntl.lockf(lock_file, fcntl.LOCK_UN)
        assert file.stat().version == 0
        fcntl.lockf(lock_file, fcntl.LOCK_EX)
        stream.write(b"locked")
        assert b"locked" not in file.read().data
        if release == "close":
            lock_file.close()
        else:
            fcntl.lockf(lock_file, fcntl.LOCK_UN if release == "unlock" else fcntl.LOCK_SH)
        assert file.read().data == b"unlocked"


@pytest.mark.parametrize("release", ["unlock", "downgrade", "close"])
@pytest.mark.parametrize("mode", ["r+b", "ab"])
def test_release_of_a_flock_commits_the_batches_that_it_protects(start_mount, file, release, mode):
    path = start_mount("--batch-writes").path / file.path[1:]
    other_path = start_mount().path / file.path[1:]
    with (
        path.open(mode, buffering=0) as stream,
        path.with_name("lock").open("wb") as lock_file,
        other_path.with_name("lock").open("r+b") as successor,
    ):
        stream.write(b"un")
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        fcntl.flock(lock_file, fcntl.LOCK_UN)
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        stream.write(b"locked")
        assert file.stat().version == 0
        if release == "close":
            lock_file.close()
        else:
            fcntl.flock(lock_file, fcntl.LOCK_UN if release == "unlock" else fcntl.LOCK_SH)
        fcntl.flock(successor, fcntl.LOCK_SH)
        assert file.read().data == b"unlocked"


@pytest.mark.parametrize("output", ["hdf5", "locked"])
def test_flock_of_unrelated_output_commits_no_batch(start_mount, file, output):
    path = start_mount("--batch-writes").path / file.path[1:]
    other_path = path.with_name("other")
    with path.open("r+b", buffering=0) as stream:
        with h5py.File(other_path, "w") if output == "hdf5" else other_path.open("wb") as other:
            if output == "locked":
                fcntl.flock(other, fcntl.LOCK_EX)
                fcntl.flock(stream, fcntl.LOCK_EX)
            stream.write(b"data")
        with other_path.open("r+b") as successor:
            fcntl.flock(successor, fcntl.LOCK_EX)
        assert file.stat().version == 0


@pytest.mark.parametrize("mode", ["r+b", "ab"])
def test_unlock_commits_an_append_and_a_write_under_a_second_lock(start_mount, file, mode):
    path = start_mount("--batch-writes").path / file.path[1:]
    with path.open(mode, buffering=0) as stream, path.with_name("lock").open("w+b") as lock_file:
        if mode == "r+b":
            fcntl.lockf(stream, fcntl.LOCK_EX, 1, MIB)
        fcntl.lockf(lock_file, fcntl.LOCK_EX)
        stream.write(b"locked")
        assert file.stat().version == 0
        fcntl.lockf(lock_file, fcntl.LOCK_UN)
        assert file.read().data == b"locked"


def test_valid_lock_on_the_written_file_hides_no_expired_lock(private_cluster, start_mount):
    paused_mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    with (
        (paused_mount.path / "lock").open("wb") as first,
        (other_mount.path / "lock").open("wb") as second,
    ):
        fcntl.lockf(first, fcntl.LOCK_EX)
        paused_mount.process.send_signal(signal.SIGSTOP)
        try:
            fcntl.lockf(second, fcntl.LOCK_EX)
        finally:
            paused_mount.process.send_signal(signal.SIGCONT)
        # The leases of the other log groups may have expired too, so this lock follows the pause.
        (other_mount.path / "data").write_bytes(b"new")
        with (paused_mount.path / "data").open("r+b", buffering=0) as stream:
            with expect_error(errno.ESTALE):
                stream.write(b"old")
            with expect_error(errno.ESTALE):
                fcntl.lockf(stream, fcntl.LOCK_EX, 1, MIB)
            # An open file description is another owner, which has no expired lock.
            fcntl.fcntl(
                stream, fcntl.F_OFD_SETLK, FLOCK_STRUCTURE.pack(fcntl.F_WRLCK, 0, MIB, 1, 0)
            )
            with expect_error(errno.ESTALE):
                stream.write(b"old")
            fcntl.lockf(first, fcntl.LOCK_UN)
            stream.write(b"N")
    assert (other_mount.path / "data").read_bytes() == b"New"


def test_writable_descriptor_observes_the_batches_that_it_could_overwrite(start_mount, file):
    file.write(0, b"----")
    path = start_mount("--batch-writes").path / file.path[1:]
    with (
        path.open("r+b", buffering=0) as first,
        path.open("r+b", buffering=0) as second,
        open(f"{path}@", "rb", buffering=0) as follower,
    ):
        first.write(b"ab")
        assert second.seek(0, os.SEEK_END) == 4
        assert os.pread(second.fileno(), 2, 2) == os.pread(follower.fileno(), 2, 0) == b"--"
        assert file.stat().version == 1
        assert os.pread(second.fileno(), 4, 0) == b"ab--"
        first.write(b"cdef")
        assert follower.seek(0, os.SEEK_END) == 4
        assert second.seek(0, os.SEEK_END) == 6
