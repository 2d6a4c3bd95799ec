"""A revoked lock stops the changes of its own job, and of no other."""

import fcntl
import os
import re
import subprocess
import sys
import uuid
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from cluster_fixtures import wait_until
from process_helpers import pause_processes

# It takes a lock, and then prints the exit status of each command that it reads.
HOLDER = """
import fcntl, subprocess, sys
lock = open("lock", "w")
fcntl.flock(lock, fcntl.LOCK_EX)
print(flush=True)
for command in sys.stdin:
    print(subprocess.call(command, shell=True, stdin=subprocess.DEVNULL), flush=True)
"""


@contextmanager
def create_control_group():
    """Yield a shell command that enters a new control group below that of this process."""
    hierarchy = re.search(r"(\S+) cgroup2 rw", Path("/proc/mounts").read_text())
    own_group = re.search(r"(?m)^0::/(.*)", Path("/proc/self/cgroup").read_text())
    if not (hierarchy and own_group and os.access(Path(hierarchy[1], own_group[1]), os.W_OK)):
        pytest.skip("the test needs a writable cgroup2 hierarchy")
    (group := Path(hierarchy[1], own_group[1], f"piecelog-{uuid.uuid4()}")).mkdir()
    try:
        yield f"echo $$ > {group}/cgroup.procs"
    finally:
        wait_until(lambda: not (group / "cgroup.procs").read_text())
        group.rmdir()


@pytest.fixture
def revoked_job(private_cluster, start_mount):
    """A mount, the commands that enter two jobs, and a function that runs a child of the holder."""

    def run_child(command):
        print(command, file=holder.stdin, flush=True)
        return int(holder.stdout.readline())

    mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    with ExitStack() as stack:
        enter_own, enter_other = (stack.enter_context(create_control_group()) for _ in range(2))
        command = ["sh", "-c", f'{enter_own} && exec "$@"', "sh", sys.executable, "-c", HOLDER]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        holder = stack.enter_context(subprocess.Popen(command, cwd=mount.path, **pipes))
        holder.stdout.readline()
        with pause_processes(mount.process.pid), (other_mount.path / "lock").open("w") as successor:
            fcntl.flock(successor, fcntl.LOCK_EX)
        yield mount, enter_own, enter_other, run_child


def test_revoked_lock_stops_only_its_job(revoked_job):
    mount, enter_own, enter_other, run_child = revoked_job

    def run_process(command):
        return subprocess.call(command, shell=True, cwd=mount.path)

    assert run_child("setsid --wait touch child") == 1
    assert run_child(f"{enter_other} && touch moved-child") == 1
    assert run_process(f"{enter_own} && touch daemon") == 1
    assert run_process(f"{enter_other} && echo data > lock") != 0
    assert run_process(f"{enter_other} && echo data > output") == 0
    assert sorted(path.name for path in mount.path.iterdir()) == ["lock", "output"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it could be a daemon of the holder")
def test_revoked_lock_spares_an_unrelated_program_in_its_control_group(revoked_job):
    mount, enter_own, _, _ = revoked_job
    assert subprocess.call(f"{enter_own} && touch output", shell=True, cwd=mount.path) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing relates it to the holder")
def test_revoked_lock_stops_a_task_that_a_service_starts_for_its_holder(revoked_job):
    """This process stands for `slurmd`, which starts the tasks of `flock FILE srun COMMAND`."""
    mount, _, enter_other, run_child = revoked_job
    assert run_child(f"echo 'touch task' > {mount.path.parent}/request") == 0
    request = (mount.path.parent / "request").read_text()
    assert subprocess.call(f"{enter_other} && {request}", shell=True, cwd=mount.path) == 1
