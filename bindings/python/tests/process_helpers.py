"""Runs parts of a test in other processes."""

import multiprocessing
import subprocess
import sys
import textwrap


def run_forked(function):
    process = multiprocessing.get_context("fork").Process(target=function)
    process.start()
    process.join(60)
    process.kill()
    assert process.exitcode == 0


def run_script(cluster, script):
    command = [sys.executable, "-c", textwrap.dedent(script)]
    subprocess.run(command, env=cluster.get_environment(), check=True, timeout=120)
