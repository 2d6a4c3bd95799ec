"""A creation whose file another machine removes at once."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial

import pytest
from cluster_fixtures import wait_until
from mount_calls import is_waiting_for_mount
from process_helpers import pause_cluster, pause_processes

import piecelog


def test_exclusive_creation_takes_effect_once(path, client, directory):
    def remove_marker():
        with suppress(FileNotFoundError):
            client.remove(f"{directory}/marker")
            return 1
        return 0

    with ThreadPoolExecutor() as executor:
        for _ in range(3000):
            creation = executor.submit(path.with_name("marker").touch, exist_ok=False)
            removal_count = 0
            while not creation.done():
                removal_count += remove_marker()
            creation.result()
            assert removal_count + remove_marker() == 1


def test_new_file_survives_its_removal_while_the_mount_is_paused(start_mount, client, directory):
    mount = start_mount()
    client.create_directory(f"{directory}/run")
    with open(f"{mount.path}{directory}/run/scratch", "x+b", buffering=0) as stream:
        with pause_processes(mount.process.pid):
            client.remove(f"{directory}/run/scratch")
        stream.write(b"data")
        assert (os.pread(stream.fileno(), 9, 0), os.fstat(stream.fileno()).st_nlink) == (b"data", 0)


def test_first_fstat_of_a_new_file_reflects_a_completed_write(path, client, directory):
    descriptor = os.open(path.with_name("new"), os.O_CREAT | os.O_EXCL | os.O_WRONLY)
    client.open(f"{directory}/new").append(b"data")
    size = os.fstat(descriptor).st_size
    os.close(descriptor)
    assert size == 4


@pytest.mark.parametrize("node_index", range(3))
def test_failover_ends_the_holds_of_killed_creators_only(private_cluster, start_mount, node_index):
    def is_deleted(file):
        with suppress(piecelog.NotFoundError):
            file.stat()
            return False
        return True

    def start_caller(script, name):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        client.create_directory(f"/{name}")
        caller = subprocess.Popen(["sh", "-c", script, mount / name], **pipes)
        stack.enter_context(caller)
        stack.callback(caller.kill)
        caller.stdout.readline()
        return caller

    def remove_files(name):
        files = [client.open(f"/{name}/{entry.name}") for entry in client.list(f"/{name}")]
        for file in files:
            client.remove(file.path)
        return files

    mount = start_mount(cluster=private_cluster).path
    with piecelog.connect(private_cluster.config) as client, ExitStack() as stack:
        script = 'echo; read line; exec 3>"$0/new"; echo; read line; echo data >&3'
        survivor = start_caller(script, "survivor")
        # These callers spend nearly all their time in creations.
        script = 'cd "$0"; for name in $(seq 10000); do : >$name; [ $name = 1 ] && echo; done'
        callers = {name: start_caller(script, name) for name in "abcd"}
        with pause_cluster(private_cluster):
            survivor.stdin.write(b"\n")
            wait_until(lambda: is_waiting_for_mount(survivor.pid))
            for caller in callers.values():
                caller.kill()
            for caller in callers.values():
                caller.wait(60)
            private_cluster.kill_node(node_index)
        survivor.stdout.readline()
        [open_file] = remove_files("survivor")
        for file in [file for name in callers for file in remove_files(name)]:
            wait_until(partial(is_deleted, file))
        survivor.stdin.write(b"\n")
        assert survivor.wait(60) == 0
        wait_until(partial(is_deleted, open_file))
