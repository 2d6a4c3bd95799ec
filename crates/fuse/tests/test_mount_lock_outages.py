"""Holders of locks after the pause of their mount, and without the root group."""

import errno
import fcntl
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from pathlib import Path
from threading import Barrier, Event

import pytest
from cluster_fixtures import Cluster, wait_until
from mount_calls import FLOCK_STRUCTURE, MIB, expect_error, open_failing, submit_blocked_call
from process_helpers import pause_cluster, pause_processes

import piecelog


def rename_during(directory, run_fault):
    """Rename files in threads until `run_fault` returns, and return the errors.

    Each is an error number, and whether the failed rename was applied.
    """

    def rename_until_stopped(thread_index):
        source = directory / f"{thread_index}" / "0"
        source.parent.mkdir()
        source.touch()
        barrier.wait(60)
        while not stop.is_set():
            try:
                source = source.rename(source.with_name(str(int(source.name) + 1)))
            except OSError as error:
                return error.errno, not source.exists()

    stop, barrier = Event(), Barrier(9)
    with ThreadPoolExecutor(8) as executor:
        results = executor.map(rename_until_stopped, range(8))
        try:
            barrier.wait(60)
            time.sleep(0.2)
            run_fault()
        finally:
            stop.set()
        return set(results) - {None}


def test_rename_under_a_valid_lock_survives_a_long_outage(start_mount, tmp_path):
    def pause_nodes():
        with pause_cluster(cluster):
            time.sleep(6)

    with ExitStack() as stack:
        cluster = Cluster(tmp_path / "cluster", "--lease-timeout", "5s")
        stack.callback(cluster.stop)
        directory = start_mount(cluster=cluster).path
        fcntl.lockf(stack.enter_context((directory / "db").open("wb")), fcntl.LOCK_EX)
        assert rename_during(directory, pause_nodes) == set()


@contextmanager
def open_on_two_mounts(start_mount, tmp_path, lease_timeout):
    """Yield a cluster, a mount whose calls time out soon, and one file on it and on another mount."""
    with ExitStack() as stack:
        cluster = Cluster(tmp_path / "cluster", "--lease-timeout", lease_timeout)
        stack.callback(cluster.stop)
        cluster.run_command("create", "/db")
        mounts = start_mount("--timeout", "4s", cluster=cluster), start_mount(cluster=cluster)
        streams = [stack.enter_context((mount.path / "db").open("r+b")) for mount in mounts]
        yield cluster, mounts[0], *streams


def set_lock(stream, lock_type, start=0):
    """Use `F_SETLK`, because `lockf` would wait for the end of the outage even to unlock."""
    fcntl.fcntl(stream, fcntl.F_SETLK, FLOCK_STRUCTURE.pack(lock_type, 0, start, 0, 0))


def unlock_during_restart(cluster, stream, start=0):
    cluster.stop()
    set_lock(stream, fcntl.F_UNLCK, start)
    cluster.start()


def try_lock(stream, *byte_range):
    try:
        fcntl.lockf(stream, fcntl.LOCK_EX | fcntl.LOCK_NB, *byte_range)
    except OSError:
        return False
    return True


@pytest.mark.parametrize("lock_type", [fcntl.F_UNLCK, fcntl.F_RDLCK], ids=["unlock", "lock"])
def test_failed_lock_call_leaves_no_expired_lock(start_mount, tmp_path, lock_type):
    with open_on_two_mounts(start_mount, tmp_path, "2s") as (cluster, mount, stream, successor):
        cluster.run_command("create", "/other")
        # This lock shows when the lease has expired. It has another owner.
        with (mount.path / "db").open("r+b") as witness:
            fcntl.flock(witness, fcntl.LOCK_EX)
            if lock_type == fcntl.F_UNLCK:
                fcntl.lockf(stream, fcntl.LOCK_SH)
            with ExitStack() as mount_pause:
                with pause_cluster(cluster):
                    with nullcontext() if lock_type == fcntl.F_UNLCK else pytest.raises(OSError):
                        set_lock(stream, lock_type)
                    mount_pause.enter_context(pause_processes(mount.process.pid))
                fcntl.flock(successor, fcntl.LOCK_EX)
            with (mount.path / "other").open("r+b") as other:
                wait_until(lambda: try_lock(other), timeout=20)


def test_revoked_fcntl_lock_stops_new_pins_of_its_process(start_mount, tmp_path):
    with open_on_two_mounts(start_mount, tmp_path, "2s") as (_, mount, stream, successor):
        fcntl.lockf(stream, fcntl.LOCK_SH)
        with pause_processes(mount.process.pid):
            fcntl.lockf(successor, fcntl.LOCK_EX)
        with expect_error(errno.ESTALE):
            os.open(mount.path / "db", os.O_RDONLY)
        set_lock(stream, fcntl.F_UNLCK)
        assert (mount.path / "db").read_bytes() == b""


def test_failed_unlock_is_repeated_and_keeps_a_later_lock(start_mount, tmp_path):
    with open_on_two_mounts(start_mount, tmp_path, "60s") as (cluster, _, stream, successor):
        fcntl.lockf(stream, fcntl.LOCK_SH)
        unlock_during_restart(cluster, stream)
        wait_until(lambda: try_lock(stream, 1, 0))
        wait_until(lambda: try_lock(successor, 1, 1), timeout=20)
        assert not try_lock(successor, 1, 0)


def test_failed_unlock_of_one_of_two_ranges_is_repeated(start_mount, tmp_path):
    with open_on_two_mounts(start_mount, tmp_path, "60s") as (cluster, _, stream, successor):
        fcntl.lockf(stream, fcntl.LOCK_EX, 2, 0)
        unlock_during_restart(cluster, stream, start=1)
        wait_until(lambda: try_lock(stream, 1, 0))
        wait_until(lambda: try_lock(successor, 1, 1), timeout=20)
        assert not try_lock(successor, 1, 0)


def test_applied_rename_under_an_expired_lock_fails_only_with_eio(private_cluster, start_mount):
    def expire_lock():
        with pause_processes(paused_mount.process.pid):
            fcntl.lockf(successor, fcntl.LOCK_EX)
            time.sleep(1)

    paused_mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    with (
        (paused_mount.path / "db").open("wb") as database,
        (other_mount.path / "db").open("wb") as successor,
    ):
        fcntl.lockf(database, fcntl.LOCK_EX)
        errors = rename_during(paused_mount.path, expire_lock)
    assert errors <= {(errno.ESTALE, False), (errno.EIO, False), (errno.EIO, True)}


@pytest.mark.parametrize("lock", [fcntl.lockf, fcntl.flock])
def test_user_with_a_revoked_lock_changes_no_other_file(private_cluster, start_mount, lock):
    paused_mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    path = paused_mount.path / "db-journal"
    with (
        (paused_mount.path / "db").open("wb") as database,
        (other_mount.path / "db").open("wb") as successor,
        open_failing(path, "w+b", errno.ESTALE) as journal,
        open_failing(path.with_name("log"), "ab", errno.ESTALE) as log,
    ):
        lock(database, fcntl.LOCK_EX)
        fcntl.lockf(database, fcntl.LOCK_UN, 1)
        journal.write(b"old")
        path.with_name("empty").mkdir()
        with pause_processes(paused_mount.process.pid):
            lock(successor, fcntl.LOCK_EX)
        lock(successor, fcntl.LOCK_UN)
        (other_mount.path / path.name).write_bytes(b"new")
        for change_journal in (
            lambda: journal.write(b"x"),
            lambda: journal.truncate(0),
            lambda: os.posix_fallocate(journal.fileno(), 0, 10),
            lambda: os.copy_file_range(journal.fileno(), journal.fileno(), 1, 0, 2),
            lambda: path.write_bytes(b""),
            lambda: path.rename(path.with_name("moved")),
            path.unlink,
            path.with_name("db-wal").touch,
            lambda: path.chmod(0),
            path.with_name("new").mkdir,
            path.with_name("empty").rmdir,
            lambda: log.write(b"line"),
        ):
            with expect_error(errno.ESTALE):
                change_journal()
        assert path.read_bytes() == b"new"
        assert subprocess.call(["touch", path.with_name("other")]) == 1
        lock(database, fcntl.LOCK_UN)
        journal.write(b"er")
    assert path.read_bytes() == b"newer"


def test_write_in_progress_does_not_commit_after_the_expiry_of_its_lock(start_mount, tmp_path):
    """A failover during the pause makes the lease of the journal outlive that of the lock."""

    def find_leader(name):
        group_id = json.loads(cluster.run_command("stat", f"/{name}", "--json"))["log_group"]
        groups = json.loads(cluster.run_command("status", "--json"))["raft_groups"]
        return next(group["leader"] for group in groups if group["id"] == group_id)

    def count_read_bytes():
        return int(Path(f"/proc/{paused_mount.process.pid}/io").read_text().split()[1])

    with ExitStack() as stack:
        cluster = Cluster(tmp_path / "cluster", "--lease-timeout", "5s")
        stack.callback(cluster.stop)
        paused_mount, other_mount = (start_mount(cluster=cluster) for _ in range(2))
        names = ["journal", *(f"db{index}" for index in range(3))]
        for name in names:
            (other_mount.path / name).touch()
        leader = find_leader("journal")
        name = next((name for name in names if find_leader(name) != leader), "db0")
        database, successor, journal, other_journal = (
            stack.enter_context((mount.path / name).open("wb", buffering=0))
            for name in (name, "journal")
            for mount in (paused_mount, other_mount)
        )
        fcntl.lockf(database, fcntl.LOCK_EX)
        initial_count = count_read_bytes()
        write = stack.enter_context(ThreadPoolExecutor()).submit(journal.write, bytes(64 * MIB))
        wait_until(lambda: count_read_bytes() > initial_count + MIB // 2)
        with pause_processes(paused_mount.process.pid):
            time.sleep(2.5)
            cluster.kill_node(int(leader.removeprefix("node-")))
            fcntl.lockf(successor, fcntl.LOCK_EX)
            other_journal.write(b"new")
        with nullcontext() if write.exception() is None else expect_error(errno.ESTALE):
            journal.close()
        with (other_mount.path / "journal").open("rb") as reader:
            assert reader.read(3) == b"new"


@pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace needs root")
def test_revoked_lock_outside_the_pid_namespace_stops_no_other_user(
    private_cluster, start_mount, tmp_path
):
    command = ["unshare", "--pid", "--mount-proc", "--kill-child", "piecelog", "mount"]
    command += ["--allow-split-calls", "--allow-other", tmp_path / "container"]
    command[-1].mkdir()
    successor_path = start_mount(cluster=private_cluster).path / "db"
    with ExitStack() as stack:
        launcher = subprocess.Popen(command, env=private_cluster.get_environment())
        stack.enter_context(launcher)
        stack.callback(launcher.kill)
        directory = Path(f"/proc/{launcher.pid}/root{command[-1]}")
        successor = stack.enter_context(successor_path.open("wb"))
        wait_until((directory / "db").exists)
        fcntl.lockf(stack.enter_context((directory / "db").open("wb")), fcntl.LOCK_EX)
        (directory / "shared").mkdir()
        (directory / "shared").chmod(0o777)
        mount_id = int(Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children").read_text())
        with pause_processes(mount_id):
            fcntl.lockf(successor, fcntl.LOCK_EX)
        command, directory = ["mkdir", "other"], directory / "shared"
        assert [subprocess.call(command, cwd=directory, user=user) for user in (0, 2001)] == [1, 0]


@pytest.mark.parametrize("is_locked", [False, True])
def test_fstat_without_the_root_group_shows_no_old_link_count(start_mount, tmp_path, is_locked):
    def run_json_command(*arguments):
        return json.loads(cluster.run_command(*arguments, "--json"))

    def has_independent_log_group():
        status = run_json_command("status")
        members.update({group["id"]: set(group["members"]) for group in status["raft_groups"]})
        return status["health"] == "healthy" and any(
            len(names - members[0]) > 0 for names in members.values()
        )

    def create_surviving_files():
        for index in range(1000):
            cluster.run_command("create", f"/{index}")
            if len(members[run_json_command("stat", f"/{index}")["log_group"]] - killed_names) > 1:
                yield str(index)

    with ExitStack() as stack:
        cluster = Cluster(
            tmp_path / "cluster", "--nodes", "5", "--log-replicas", "3", "--lease-timeout", "4s"
        )
        members = {}
        stack.callback(cluster.stop)
        wait_until(has_independent_log_group)
        log_group = min(members.values(), key=lambda names: len(names & members[0]))
        killed_names = set(sorted(members[0], key=lambda name: name in log_group)[:2])
        names = create_surviving_files()
        name = next(names)
        stream = stack.enter_context((start_mount(cluster=cluster).path / name).open("r+b", 0))
        cluster.run_command("rm", f"/{name}")

        nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
        executor = stack.enter_context(ThreadPoolExecutor())
        with pause_processes(*(node["pid"] for node in nodes if node["name"] in killed_names)):
            if is_locked:
                fcntl.flock(stream, fcntl.LOCK_EX)
            status = submit_blocked_call(executor, os.fstat, stream.fileno())
            stream.truncate(3)
            assert os.lseek(stream.fileno(), 0, os.SEEK_END) == 3
            assert os.pread(stream.fileno(), 4, 0) == bytes(3)
            assert not wait([status], timeout=2).done
        assert status.result().st_nlink == 0


@pytest.mark.parametrize("is_requested", [False, True])
def test_command_of_flock_continues_after_a_pause_unless_its_lock_was_requested(
    private_cluster, start_mount, is_requested
):
    def start_job(mount, stdin):
        script = "n=$(cat counter) && echo && read _; echo $((n + 1)) > counter"
        command = ["flock", "lock", "sh", "-c", script]
        return subprocess.Popen(command, cwd=mount.path, stdin=stdin, stdout=subprocess.PIPE)

    paused_mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    (other_mount.path / "counter").write_text("0")
    with start_job(paused_mount, subprocess.PIPE) as job, ExitStack() as stack:
        job.stdout.readline()
        # No process can start during the pause, because it would close the descriptor below.
        other_jobs = [start_job(other_mount, subprocess.DEVNULL)] if is_requested else []
        for other_job in other_jobs:
            stack.enter_context(other_job)
        # This lock has the same lease, and shows when that has ended.
        with (paused_mount.path / "lock").open() as witness:
            fcntl.lockf(witness, fcntl.LOCK_SH)
            with pause_processes(paused_mount.process.pid):
                with (other_mount.path / "lock").open("r+") as successor:
                    fcntl.lockf(successor, fcntl.LOCK_EX)
                assert all(other_job.wait(60) == 0 for other_job in other_jobs)
        job.communicate(b"\n")
    assert (job.returncode != 0, (other_mount.path / "counter").read_text()) == (
        is_requested,
        "1\n",
    )


def test_unlinked_file_survives_a_pause_beyond_the_lease_timeout(private_cluster, start_mount):
    paused_mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    with (
        (paused_mount.path / "grid").open("w+b", buffering=0) as stream,
        (other_mount.path / "lock").open("w") as successor,
    ):
        (other_mount.path / "grid").unlink()
        # The pause lasts twice as long as this lock takes to expire.
        with (paused_mount.path / "lock").open("w") as witness:
            fcntl.flock(witness, fcntl.LOCK_EX)
            with pause_processes(paused_mount.process.pid):
                start_time = time.monotonic()
                fcntl.flock(successor, fcntl.LOCK_EX)
                time.sleep(time.monotonic() - start_time)
            fcntl.flock(witness, fcntl.LOCK_UN)
        stream.write(b"data")
        assert os.pread(stream.fileno(), 4, 0) == b"data"


def test_stopped_mount_holds_no_file(cluster, start_mount, file):
    mount = start_mount()
    with open(f"{mount.path}{file.path}", "rb"):
        cluster.run_command("rm", file.path)
    mount.stop()

    def is_deleted():
        with suppress(piecelog.NotFoundError):
            return not file.stat()
        return True

    wait_until(is_deleted)


def test_operator_frees_the_removed_files_of_a_failed_mount(private_cluster, start_mount):
    def exists(file):
        with suppress(piecelog.NotFoundError):
            return bool(file.stat())
        return False

    def release_mounts():
        return int(private_cluster.run_command("pin", "release-mounts"))

    mounts = [start_mount(cluster=private_cluster) for _ in range(2)]
    with piecelog.connect(private_cluster.config) as client, ExitStack() as stack:
        files = [client.create(f"/{index}") for index in range(2)]
        for mount, file in zip(mounts, files, strict=True):
            # A descriptor of this process would make each new process wait for the paused mount.
            with open(f"{mount.path}{file.path}", "rb") as stream:
                reader = stack.enter_context(subprocess.Popen(["sleep", "600"], stdin=stream))
            stack.callback(reader.kill)
            client.remove(file.path)
        with pause_processes(mounts[0].process.pid):
            assert exists(files[0])
            wait_until(release_mounts)
            wait_until(lambda: not exists(files[0]))
        assert exists(files[1])
