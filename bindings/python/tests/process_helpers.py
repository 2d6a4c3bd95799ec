"""Pauses processes, and runs parts of a test in other processes."""

import multiprocessing
import os
import signal
import subprocess
import sys
import textwrap
from contextlib import contextmanager
from pathlib import Path

from cluster_fixtures import wait_until


def is_stopped(process_id):
    return Path(f"/proc/{process_id}/stat").read_text().rpartition(") ")[2].startswith("T")


@contextmanager
def pause_processes(*process_ids):
    """Stops the processes with SIGSTOP, waits until they have stopped, and resumes them on exit."""
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        # All threads of a process continue to run until one has dequeued the signal.
        wait_until(lambda: all(map(is_stopped, process_ids)))
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def pause_cluster(cluster):
    return pause_processes(*cluster.get_process_ids())


def run_forked(*functions):
    """Runs each function in a child of its own, concurrently."""
    processes = [multiprocessing.get_context("fork").Process(target=item) for item in functions]
    for process in processes:
        process.start()
    for process in processes:
        process.join(60)
        process.kill()
    assert [process.exitcode for process in processes] == [0] * len(processes)


def run_script(cluster, script):
    command = [sys.executable, "-c", textwrap.dedent(script)]
    subprocess.run(command, env=cluster.get_environment(), check=True, timeout=120)
