"""`umount` of a running mount."""

import fcntl
import os
import subprocess

import pytest
from cluster_fixtures import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="umount needs root")


def test_seek_to_the_end_and_lock_work_after_a_lazy_unmount(start_mount, file):
    mount = start_mount()
    path = mount.path / file.path[1:]
    with path.open("r+b") as writer, path.open("rb") as reader:
        subprocess.check_call(["umount", "--lazy", mount.path])
        file.append(b"data")
        assert writer.seek(0, os.SEEK_END) == 4
        fcntl.lockf(reader, fcntl.LOCK_SH)
        assert reader.read() == b"data"
    assert mount.process.wait(60) == 0


def test_removal_of_a_mark_does_not_make_the_mount_busy(start_mount, file, tmp_path):
    """A lookup makes its mount busy, so no removal may use the mount point."""

    def list_removals():
        return [line for line in trace.read_text().splitlines() if "FAN_MARK_REMOVE" in line]

    trace = tmp_path / "trace"
    launcher = ["strace", "-D", "-f", "-z", "-e", "trace=fanotify_mark", "-o", trace]
    mount = start_mount(launcher=launcher)
    (mount.path / file.path[1:]).read_bytes()
    wait_until(list_removals)
    subprocess.check_call(["umount", mount.path])
    assert mount.process.wait(60) == 0
    assert not any(mount.path.name in line for line in list_removals())
