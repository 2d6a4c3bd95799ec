"""Holders of locks after the pause of their mount, and without the root group."""

import errno
import fcntl
import json
import os
import signal
import subprocess
from contextlib import ExitStack

from cluster_fixtures import Cluster, wait_until
from mount_calls import expect_error


def test_process_with_an_expired_lock_changes_no_other_file(private_cluster, start_mount):
    paused_mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    path = paused_mount.path / "db-journal"
    with (
        (paused_mount.path / "db").open("wb") as database,
        (other_mount.path / "db").open("wb") as successor,
        path.open("w+b", buffering=0) as journal,
        path.with_name("log").open("ab", buffering=0) as log,
    ):
        fcntl.lockf(database, fcntl.LOCK_EX)
        fcntl.lockf(database, fcntl.LOCK_UN, 1)
        journal.write(b"old")
        paused_mount.process.send_signal(signal.SIGSTOP)
        try:
            fcntl.lockf(successor, fcntl.LOCK_EX)
        finally:
            paused_mount.process.send_signal(signal.SIGCONT)
        fcntl.lockf(successor, fcntl.LOCK_UN)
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
        ):
            with expect_error(errno.ESTALE):
                change_journal()
        assert path.read_bytes() == b"new"
        log.write(b"the lock has expired")
        subprocess.check_call(["touch", path.with_name("other")])
        fcntl.lockf(database, fcntl.LOCK_UN)
        journal.write(b"er")
    assert path.read_bytes() == b"newer"


def test_fstat_of_a_locked_file_works_without_the_root_group(start_mount, tmp_path):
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
        cluster = Cluster(tmp_path / "cluster", "--nodes", "5", "--lease-timeout", "4s")
        members = {}
        stack.callback(cluster.stop)
        wait_until(has_independent_log_group)
        log_group = min(members.values(), key=lambda names: len(names & members[0]))
        killed_names = set(sorted(members[0], key=lambda name: name in log_group)[:2])
        names = create_surviving_files()
        mount = start_mount("--timeout", "8s", cluster=cluster)
        remover_mount = start_mount(cluster=cluster)
        kept, removed = (stack.enter_context((mount.path / next(names)).open()) for _ in range(2))
        removed_path = remover_mount.path / os.path.basename(removed.name)
        predecessor = stack.enter_context(removed_path.open("r+"))
        other = stack.enter_context((remover_mount.path / os.path.basename(kept.name)).open())
        fcntl.flock(predecessor, fcntl.LOCK_EX)
        removed_path.unlink()

        nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
        for index, node in enumerate(nodes):
            if node["name"] in killed_names:
                cluster.kill_node(index)
        # These calls have the default timeout, and wait for any election.
        fcntl.flock(predecessor, fcntl.LOCK_UN)
        fcntl.flock(other, fcntl.LOCK_SH)
        # The lock below is granted only once the lease of the marker has ended.
        fcntl.lockf(predecessor, fcntl.LOCK_EX)
        remover_mount.process.send_signal(signal.SIGSTOP)
        stack.callback(remover_mount.process.send_signal, signal.SIGCONT)
        fcntl.lockf(removed, fcntl.LOCK_SH)

        fcntl.lockf(kept, fcntl.LOCK_SH)
        fcntl.flock(kept, fcntl.LOCK_SH)
        assert os.fstat(kept.fileno()).st_nlink == 1
        fcntl.flock(removed, fcntl.LOCK_EX)
        with expect_error(errno.EIO):
            os.fstat(removed.fileno())
