"""After an append, the position is the end of its data, wherever the commit has placed that."""

import json
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster_fixtures import wait_until

APPEND_AND_PRINT_ENDS = """import json, os, signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)
descriptor, ends = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND), {}
for index in range(40):
    record = f"{os.getpid()}-{index};"
    os.write(descriptor, record.encode())
    ends[record] = os.lseek(descriptor, 0, os.SEEK_CUR)
signal.setitimer(signal.ITIMER_REAL, 0)
os.write(1, json.dumps(ends).encode() + b"\\n")"""
STRACE = ["strace", "-f", "-o", os.devnull]


@pytest.mark.parametrize("mode", ["ab", "a+b"])
@pytest.mark.parametrize("size", [1, 3_000_000])
def test_position_follows_the_appends_of_another_machine(path, file, mode, size):
    with path.open(mode, buffering=0) as stream:
        for count in range(1, 4):
            file.append(b"x")
            stream.write(bytes(size))
            assert stream.tell() == count * (1 + size)


def test_only_an_append_at_the_position_moves_it(path, file):
    with path.open("wb", buffering=0) as stream:
        for offset, expected_position in ((0, 0), (-1, 4)):
            file.append(b"x")
            os.pwritev(stream.fileno(), [b"y"], offset, os.RWF_APPEND)
            assert stream.tell() == expected_position


def test_concurrent_appenders_learn_the_ends_of_their_records(paths, file):
    script = 'script=$1; shift; for path; do "$0" -c "$script" "$path" & done; wait'
    command = ["sh", "-c", script, sys.executable, APPEND_AND_PRINT_ENDS, *paths * 2]
    lines = subprocess.check_output(command, timeout=120).splitlines()
    content = file.read().data.decode()
    assert len(lines) == 4 and content.count(";") == 160
    for line in lines:
        assert all(content[:end].endswith(record) for record, end in json.loads(line).items())


def test_shared_position_is_the_end_of_the_last_append(path, file):
    with path.open("ab", buffering=0) as stream, ThreadPoolExecutor(4) as executor:
        for count in range(1, 30):
            file.append(b"x")
            list(executor.map(stream.write, [b"y"] * 4))
            assert stream.tell() == 5 * count


def test_append_does_not_move_the_file_that_takes_its_descriptor(start_mount, file):
    mount = start_mount()
    with (mount.path / file.path[1:]).open("ab") as stream, open(os.memfd_create("")) as other:
        descriptor = os.dup(stream.fileno())
        file.append(b"x")
        with ThreadPoolExecutor(1) as executor:
            calls = Path(f"/proc/{executor.submit(threading.get_native_id).result()}/syscall")
            mount.process.send_signal(signal.SIGSTOP)
            try:
                os.waitpid(mount.process.pid, os.WUNTRACED)
                append = executor.submit(os.write, descriptor, b"y")
                wait_until(lambda: calls.read_text().split()[1:2] == [hex(descriptor)])
            finally:
                threading.Timer(0.5, mount.process.send_signal, [signal.SIGCONT]).start()
            os.close(os.dup2(other.fileno(), descriptor))
        assert (append.result(), other.tell(), file.read().data) == (1, 0, b"xy")


def test_exec_ends_a_thread_that_appends(path):
    script = """import os, sys, threading
descriptors, started = [os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND) for _ in "ab"], threading.Event()
def append_forever():
    while [os.write(descriptor, b"x") for descriptor in descriptors]:
        started.set()
threading.Thread(target=append_forever).start()
started.wait()
os.execlp("true", "true")"""
    for _ in range(10):
        subprocess.run([sys.executable, "-c", script, path], check=True, timeout=30)


@pytest.mark.skipif(os.geteuid() != 0, reason="other users' mounts accept a wrong position")
def test_append_under_a_debugger_stores_nothing_if_its_position_would_be_wrong(path, file):
    script = """import sys
for stream in [open(sys.argv[1], "ab", buffering=0) for _ in range(2)]:
    stream.write(b"x")"""
    command = [*STRACE, sys.executable, "-c", script, path]
    result = subprocess.run(command, capture_output=True, timeout=60, check=False)
    assert b"PermissionError" in result.stderr and file.read().data == b"x"


def test_only_appender_works_under_a_debugger(path, file):
    command = [*STRACE, sys.executable, "-c", APPEND_AND_PRINT_ENDS, path]
    ends = json.loads(subprocess.check_output(command, timeout=120))
    content = file.read().data.decode()
    assert len(ends) == 40 and all(content[:end].endswith(record) for record, end in ends.items())
