"""Threads, signals, fork, pickling and resource usage."""

import pickle
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_fixtures import is_expired, wait_until
from process_helpers import run_forked, run_script

import piecelog


def test_threads_share_a_file(file):
    with ThreadPoolExecutor(8) as executor:
        results = list(executor.map(lambda index: file.append(bytes([index])), range(200)))
    assert sorted(result.version for result in results) == list(range(1, 201))
    content = file.read().data
    assert [content[result.offset] for result in results] == list(range(200))


def test_signal_handler_interrupts_a_blocked_call(file):
    previous_handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            file.wait_for_version("absent")
    finally:
        signal.signal(signal.SIGALRM, previous_handler)
    assert file.write(0, b"x") == 1


def test_forked_child_neither_shares_nor_releases_the_state_of_its_parent(client, file):
    file.set_retention(window=0, history_bytes=0)
    file.write(0, b"pinned")
    snapshot = file.pin()
    transaction = file.begin_transaction()
    transaction.write(0, b"p" * (3 << 20))

    def use_inherited_handles():
        assert file.write(0, b"child!") == 2
        assert snapshot.read() == b"pinned"
        with pytest.raises(piecelog.InvalidArgumentError, match="forked"):
            transaction.commit()
        snapshot.close()
        client.close()

    run_forked(use_inherited_handles)

    assert transaction.commit() == 3
    wait_until(lambda: is_expired(file, 2))
    assert snapshot.read() == b"pinned"
    snapshot.close()
    wait_until(lambda: is_expired(file, 1))


def test_fork_while_other_threads_write(file):
    with ThreadPoolExecutor(4) as executor:
        results = executor.map(file.append, [b"t"] * 2000)
        for _ in range(20):
            run_forked(lambda: file.append(b"c"))
        list(results)
    assert sorted(file.read().data) == list(b"c" * 20 + b"t" * 2000)


def test_pickled_snapshot_keeps_its_file_and_version(client, file):
    file.write(0, b"old")
    with file.pin() as snapshot:
        state = pickle.dumps(snapshot)
        file.write(0, b"new")
        client.rename(file.path, f"{file.path}.moved")
        assert pickle.loads(state).read() == b"old"


def test_idle_client_and_large_transfers_need_little_memory(cluster, file):
    run_script(
        cluster,
        f"""
        import re
        import numpy as np

        def get_status(key):
            return int(re.search(key + r":\\s+(\\d+)", open("/proc/self/status").read())[1])

        initial_kib, initial_thread_count = get_status("RssAnon"), get_status("Threads")
        import piecelog
        file = piecelog.connect().open({file.path!r})
        file.write(0, b"x")
        assert get_status("Threads") - initial_thread_count <= 2
        assert get_status("RssAnon") - initial_kib < 10_000

        grid = np.ones(256 << 20, np.uint8)
        initial_kib = get_status("VmHWM")
        file.write(0, grid)
        assert file.pin().read_into(0, grid) == grid.nbytes
        assert (get_status("VmHWM") - initial_kib) * 1024 < grid.nbytes * 0.75
        """,
    )


def test_type_stubs_match_the_native_module():
    subprocess.run([sys.executable, "-m", "mypy.stubtest", "piecelog._native"], check=True)
