"""A process forks while many of its threads contend for the locks of a client."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Barrier

import pytest
from process_helpers import run_forked

# The first process of each PID namespace has the ID 1.
SAME_ID_SCRIPT = """
import ctypes, os, signal, sys, time, piecelog
file = piecelog.connect().open(sys.argv[1])
assert ctypes.CDLL(None).unshare(0x20000000) == 0
if (child_id := os.fork()) == 0:
    file.write(0, b"child")
    os._exit(0)
deadline = time.monotonic() + 10
while time.monotonic() < deadline and os.waitpid(child_id, os.WNOHANG)[0] == 0:
    time.sleep(0.05)
os._exit(0)
"""


@contextmanager
def read_concurrently(client, path, thread_count):
    def read_file():
        barrier.wait()
        return [client.open(path).read().data for _ in range(3)]

    barrier = Barrier(thread_count + 1)
    with ThreadPoolExecutor(thread_count) as executor:
        futures = [executor.submit(read_file) for _ in range(thread_count)]
        barrier.wait()
        yield
    assert [future.result() for future in futures] == [[b"data"] * 3] * thread_count


def test_grandchild_that_is_forked_during_the_first_calls_of_its_parent_works(client, file):
    def run_grandchild():
        with read_concurrently(client, file.path, 32):
            pass

    def run_child():
        with read_concurrently(client, file.path, 64):
            run_forked(*[run_grandchild] * 4)

    file.write(0, b"data")
    for _ in range(20):
        run_forked(run_child)


@pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace needs root")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the ID shows a fork")
def test_child_with_the_process_id_of_its_parent_works(cluster, file):
    command = ["unshare", "--pid", "--fork", sys.executable, "-c", SAME_ID_SCRIPT, file.path]
    subprocess.run(command, env=cluster.get_environment(), check=True, timeout=120)
    assert file.read().data == b"child"
