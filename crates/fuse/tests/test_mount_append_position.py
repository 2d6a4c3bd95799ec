"""After an append, the position is the end of its data, wherever the commit has placed that."""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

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


@pytest.mark.parametrize(
    "launcher",
    [[], STRACE, [*STRACE, "--seccomp-bpf", "--trace=exit"]],
    ids=["untraced", "traced-calls", "traced-signals"],
)
def test_concurrent_appenders_learn_the_ends_of_their_records(paths, file, launcher):
    script = 'script=$1; shift; for path; do "$0" -c "$script" "$path" & done; wait'
    command = [*launcher, "sh", "-c", script, sys.executable, APPEND_AND_PRINT_ENDS, *paths * 2]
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
