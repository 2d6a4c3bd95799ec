"""Advisory locks across two mounts."""

import errno
import fcntl
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from mount_calls import FLOCK_STRUCTURE, open_failing


def test_range_locks_conflict_across_mounts(paths):
    with paths[1].open("r+b") as second:
        with paths[0].open("r+b") as first:
            fcntl.lockf(first, fcntl.LOCK_EX, 100, 0)
            fcntl.lockf(first, fcntl.LOCK_UN, 10, 0)
            fcntl.lockf(second, fcntl.LOCK_EX | fcntl.LOCK_NB, 10, 0)
            with pytest.raises(BlockingIOError):
                fcntl.lockf(second, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 99)
            query = FLOCK_STRUCTURE.pack(fcntl.F_RDLCK, 0, 0, 0, 0)
            conflict = FLOCK_STRUCTURE.unpack(fcntl.fcntl(second, fcntl.F_GETLK, query))
            assert conflict == (fcntl.F_WRLCK, 0, 10, 90, os.getpid())
        fcntl.lockf(second, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_flock_protects_a_counter(paths, file):
    def increment_counter(path):
        with path.open("r+b", buffering=0) as stream:
            fcntl.flock(stream, fcntl.LOCK_EX)
            os.pwrite(stream.fileno(), b"%d" % (int(stream.read() or 0) + 1), 0)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(increment_counter, paths * 50))
    assert file.read().data == b"100"


def test_flock_is_available_as_soon_as_its_holder_has_closed(paths):
    for path in paths * 20:
        with path.open("r+b") as stream:
            fcntl.flock(stream, fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.parametrize(("lock", "suffix"), [(fcntl.flock, "@0"), (fcntl.lockf, "@0")])
def test_shared_flock_and_shared_lock_of_a_selected_version_never_conflict(paths, lock, suffix):
    with paths[0].open("r+b") as writer, open(f"{paths[1]}{suffix}", "rb") as reader:
        fcntl.flock(writer, fcntl.LOCK_EX)
        fcntl.lockf(writer, fcntl.LOCK_EX)
        lock(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
        with pytest.raises(BlockingIOError):
            fcntl.flock(reader, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_lock_and_close_of_a_selected_version_keep_the_write_lock_of_its_process(paths):
    with paths[0].open("r+b") as writer, paths[1].open("r+b") as other:
        fcntl.lockf(writer, fcntl.LOCK_EX, 10, 10)
        with open(f"{paths[0]}@0", "rb") as reader:
            fcntl.lockf(reader, fcntl.LOCK_SH, 15, 0)
            fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB, 10, 0)
            fcntl.lockf(reader, fcntl.LOCK_UN)
        for offset in (10, 14, 15, 19):
            with pytest.raises(BlockingIOError):
                fcntl.lockf(other, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, offset)


def test_interrupted_wait_is_never_granted(paths):
    previous_handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
    with paths[0].open("r+b") as holder, paths[1].open("r+b") as waiter:
        fcntl.lockf(holder, fcntl.LOCK_EX)
        with pytest.raises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.3)
            fcntl.lockf(waiter, fcntl.LOCK_EX)
        fcntl.lockf(holder, fcntl.LOCK_UN)
        fcntl.lockf(holder, fcntl.LOCK_EX | fcntl.LOCK_NB)
    signal.signal(signal.SIGALRM, previous_handler)


def test_killed_process_releases_its_lock(paths):
    script = f"import fcntl; fcntl.lockf(f := open('{paths[0]}', 'r+'), fcntl.LOCK_EX); input('.')"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script], **pipes) as process:
        assert process.stdout.read(1) == b"."
        process.kill()
    with paths[1].open("r+b") as stream:
        fcntl.lockf(stream, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_lock_of_a_new_descriptor_does_not_lift_the_fence_of_an_old_one(path, file):
    with open_failing(path, "r+b", errno.ESTALE) as old:
        file.restore(0, fence=True)
        with path.open("r+b", buffering=0) as new:
            fcntl.lockf(new, fcntl.LOCK_EX)
            new.write(b"new")
            with pytest.raises(OSError) as error:
                old.write(b"old")
    assert (error.value.errno, file.read().data) == (errno.ESTALE, b"new")


def test_holder_whose_lease_expired_cannot_write(private_cluster, start_mount):
    paused_mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    with (
        open_failing(paused_mount.path / "grid", "w+b", errno.ESTALE) as first,
        (other_mount.path / "grid").open("r+b", buffering=0) as second,
    ):
        fcntl.lockf(first, fcntl.LOCK_EX)
        paused_mount.process.send_signal(signal.SIGSTOP)
        try:
            fcntl.lockf(second, fcntl.LOCK_EX)
            second.write(b"second")
        finally:
            paused_mount.process.send_signal(signal.SIGCONT)
        with pytest.raises(OSError) as error:
            first.write(b"stale")
        assert error.value.errno == errno.ESTALE

        for stream in (first, second):
            fcntl.lockf(stream, fcntl.LOCK_UN)
        fcntl.lockf(first, fcntl.LOCK_EX)
        first.write(b"S")
        assert os.pread(second.fileno(), 100, 0) == b"Second"


def test_lock_relative_to_the_end_uses_the_latest_size(paths, file):
    with paths[0].open("wb") as first, paths[1].open("wb") as second:
        first.truncate(20)
        file.truncate(100)
        fcntl.lockf(first, fcntl.LOCK_EX, -10, -5, os.SEEK_END)
        fcntl.lockf(first, fcntl.LOCK_EX, 0, 0, os.SEEK_END)
        for offset in (85, 94, 100, 1 << 40):
            with pytest.raises(BlockingIOError):
                fcntl.lockf(second, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
        for offset, length in ((0, 85), (95, 5)):
            fcntl.lockf(second, fcntl.LOCK_EX | fcntl.LOCK_NB, length, offset)


def test_exclusive_flock_of_a_reader_reflects_earlier_holders(paths, file):
    file.write(0, b"1\n")
    script = 'for _ in $(seq 20); do (flock 9; read n <&9; echo $((n + 1)) > "$0") 9< "$0"; done'
    with ThreadPoolExecutor() as executor:
        list(executor.map(subprocess.check_call, [["sh", "-ec", script, path] for path in paths]))
    assert file.read().data == b"41\n"


def test_exclusive_flock_fails_after_a_read_of_a_superseded_version(paths, file):
    file.write(0, b"old")
    with paths[0].open("rb") as reader, paths[1].open("rb") as other:
        assert reader.read(1) == b"o"
        file.write(0, b"new")
        with pytest.raises(OSError) as error:
            fcntl.flock(reader, fcntl.LOCK_EX)
        assert error.value.errno == errno.ESTALE
        fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert (reader.read(), other.read()) == (b"ld", b"new")
        file.write(0, b"own")
        fcntl.flock(other, fcntl.LOCK_EX)
        with pytest.raises(BlockingIOError):
            fcntl.flock(reader, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_shared_flock_of_a_reader_reflects_earlier_holders(path, file):
    file.write(0, b"half")
    with path.open("rb") as reader, open(f"{path}@1", "rb") as selected:
        file.write(0, b"complete")
        for stream, expected in ((reader, b"complete"), (selected, b"half")):
            fcntl.flock(stream, fcntl.LOCK_SH)
            assert stream.read() == expected


def test_shared_flock_needs_only_the_role_reader(reader_mount, file):
    with (reader_mount.path / file.path[1:]).open("rb") as reader:
        with pytest.raises(PermissionError):
            fcntl.flock(reader, fcntl.LOCK_EX)
        fcntl.flock(reader, fcntl.LOCK_SH)
        fcntl.flock(reader, fcntl.LOCK_UN)


@pytest.mark.parametrize("first_mode", [fcntl.LOCK_SH, fcntl.LOCK_EX])
def test_read_only_descriptors_of_a_lock_file_exclude_each_other(paths, first_mode):
    second_mode = fcntl.LOCK_SH + fcntl.LOCK_EX - first_mode
    with paths[1].open("rb") as second:
        with paths[0].open("rb") as first:
            fcntl.flock(first, first_mode)
            with pytest.raises(BlockingIOError):
                fcntl.flock(second, second_mode | fcntl.LOCK_NB)
            for stream in (first, second):
                fcntl.flock(stream, fcntl.LOCK_SH | fcntl.LOCK_NB)
            with paths[1].open("r+b") as writer, pytest.raises(BlockingIOError):
                fcntl.flock(writer, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.flock(second, fcntl.LOCK_EX)
