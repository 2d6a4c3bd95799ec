"""What readers cost the mount and its other users, and a mount point that moves."""

import os
import re
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from cluster_fixtures import wait_until
from mount_calls import MIB

PREFETCH_AND_COMPUTE = """import os, sys
os.posix_fadvise(os.open(sys.argv[1], os.O_RDWR), 0, 1 << 20, os.POSIX_FADV_WILLNEED)
print(flush=True)
while True:
    pass"""


def test_readahead_of_a_computing_process_delays_no_writer(path, file):
    file.truncate(MIB)
    command = [sys.executable, "-c", PREFETCH_AND_COMPUTE, path]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            start_time = time.monotonic()
            for _ in range(3):
                path.write_bytes(b"data")
            # The mount gives up on a running caller only after 30 s.
            assert time.monotonic() - start_time < 25
        finally:
            process.kill()


def test_prefetched_data_has_a_total_limit(start_mount, file):
    mount = start_mount()
    file.write(0, b"x" * 48 * MIB)
    with ExitStack() as stack:
        for _ in range(48):
            stream = stack.enter_context(open(f"{mount.path}{file.path}", "rb"))
            assert stream.read(24 * MIB) == b"x" * 24 * MIB
            os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        status = Path(f"/proc/{mount.process.pid}/status").read_text()
        assert int(re.search(r"RssAnon:\s*(\d+) kB", status)[1]) * 1024 < 1024 * MIB


@pytest.mark.skipif(os.geteuid() != 0, reason="fanotify needs root")
def test_marks_are_not_evictable_and_are_removed_after_the_close(start_mount, file, tmp_path):
    """Linux can deadlock while it lists an evictable mark, so this test must not list them."""

    def count_calls(command):
        return len(re.findall(rf"(?m)FAN_MARK_{command}.* = 0$", trace.read_text()))

    trace = tmp_path / "trace"
    launcher = ["strace", "-D", "-f", "-z", "-e", "trace=fanotify_mark", "-o", trace]
    path = start_mount(launcher=launcher).path / file.path[1:]
    for mode in ["rb", "r+b"] * 4:
        with path.open(mode) as stream:
            stream.read()
    assert count_calls("ADD") > 4 and "EVICTABLE" not in trace.read_text()
    # The mark of the file system remains.
    wait_until(lambda: count_calls("REMOVE") == count_calls("ADD") - 1)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can unmount a moved mount")
def test_mount_works_after_a_rename_of_its_parent(start_mount, file, tmp_path):
    mount = start_mount()
    with open(f"{mount.path}{file.path}", "r+b", buffering=0) as stream:
        mount.path = tmp_path.rename(f"{tmp_path}-moved") / mount.path.name
        file.append(b"data")
        assert stream.seek(0, os.SEEK_END) == 4
    mount.stop()
