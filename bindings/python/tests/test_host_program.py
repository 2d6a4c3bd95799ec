"""The package neither hangs nor fails in signal handlers, at exit or after `fork`."""

import ctypes
import json
import multiprocessing
import os
import signal
import tracemalloc
from importlib import metadata

import numpy as np
import pytest
from cluster_fixtures import is_expired, wait_until
from packaging.requirements import Requirement
from process_helpers import run_forked, run_script

import piecelog


@pytest.fixture
def node_ids(cluster):
    """The process IDs of the nodes, which the test may pause."""
    nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
    yield [node["pid"] for node in nodes]
    for node in nodes:
        os.kill(node["pid"], signal.SIGCONT)


@pytest.mark.parametrize(
    ("blocked_call", "handler_call", "expected_version"),
    [
        ("file.write(0, b'main')", "file.write(0, b'handler')", 2),
        ("transaction.write(0, bytes(2 << 20))", "transaction.abort()", 0),
    ],
)
def test_signal_handler_uses_what_it_interrupted(
    cluster, file, node_ids, blocked_call, handler_call, expected_version
):
    script = f"""
        import faulthandler, os, pathlib, signal, time, piecelog

        def signal_nodes(signal_number):
            for process_id in {node_ids}:
                os.kill(process_id, signal_number)

        def handle_alarm(*arguments):
            signal_nodes(signal.SIGCONT)
            {handler_call}

        faulthandler.dump_traceback_later(50, exit=True)
        file = piecelog.connect().open({file.path!r})
        transaction = file.begin_transaction()
        signal.signal(signal.SIGALRM, handle_alarm)
        signal_nodes(signal.SIGSTOP)
        # A node serves requests until one of its threads has dequeued the signal.
        for process_id in {node_ids}:
            while ") T " not in pathlib.Path(f"/proc/{{process_id}}/stat").read_text():
                time.sleep(0.001)
        signal.setitimer(signal.ITIMER_REAL, 0.1)
        {blocked_call}
    """
    run_script(cluster, script)
    assert file.stat().version == expected_version


def test_child_that_is_forked_during_a_connect_can_connect(cluster, tmp_path):
    os.mkfifo(pipe := str(tmp_path / "client.toml"))
    script = f"""
        import os, signal, threading, fsspec

        thread = threading.Thread(target=fsspec.filesystem("piecelog", config={pipe!r}).ls, args="/")
        thread.start()
        with open({pipe!r}, "w") as config:
            if os.fork() == 0:
                signal.alarm(50)
                os._exit(not fsspec.filesystem("piecelog").isdir("/"))
            status = os.wait()[1]
            config.write(open(os.environ["PIECELOG_CONFIG"]).read())
        assert status == 0
    """
    run_script(cluster, script)


def test_listing_works_in_an_exit_handler(cluster, fs, file, directory):
    script = f"""
        import atexit, fsspec
        atexit.register(fsspec.filesystem("piecelog").mv, "{directory}/g*", "{directory}/archive/")
    """
    run_script(cluster, script)
    assert fs.find(directory) == [f"{directory}/archive/grid"]


def test_ctypes_array_is_not_copied(file):
    array = (ctypes.c_double * 1024 * 128)()
    array[127][1023] = 1
    tracemalloc.start()
    file.write(0, array)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < ctypes.sizeof(array)
    assert file.read().data == bytes(array)


@pytest.mark.parametrize("data", [np.array(object()), (ctypes.py_object * 2)(1, 2)])
def test_object_references_are_refused(file, data):
    with pytest.raises(piecelog.InvalidArgumentError, match="Python objects"):
        file.write(0, data)


def test_package_refuses_an_fsspec_without_the_cache_interfaces_that_it_uses():
    [requirement] = map(Requirement, metadata.requires("piecelog"))
    assert "2026.12" not in requirement.specifier
    assert metadata.version("fsspec") in requirement.specifier


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a child pins only at its first use")
def test_inherited_snapshot_outlives_that_of_the_parent(cluster, file):
    def read_after_signal():
        is_released.wait()
        snapshot.read()

    file.set_retention(window=0, history_bytes=0)
    file.write(0, b"one")
    context = multiprocessing.get_context("fork")
    is_released, child = context.Event(), context.Process(target=read_after_signal)
    with piecelog.connect(cluster.config) as client:
        snapshot = client.pin(file.path)
        child.start()
    file.write(0, b"two")
    file.write(0, b"three")
    wait_until(lambda: is_expired(file, 2))
    is_released.set()
    child.join()
    assert child.exitcode == 0


def test_close_is_the_first_call_of_a_forked_child(client, file):
    def close_and_write():
        client.close()
        with pytest.raises(piecelog.InvalidArgumentError, match="closed"):
            file.write(0, b"data")

    run_forked(close_and_write)
