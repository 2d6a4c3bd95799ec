"""The capabilities and the kernel that the mount needs."""

import os
import re
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

CAP_DAC_READ_SEARCH, CAP_KILL, CAP_SYS_CHROOT, CAP_SYS_PTRACE, CAP_SYS_ADMIN = 2, 5, 18, 19, 21


def read_thread_statuses(process_id):
    for path in Path(f"/proc/{process_id}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            yield (path / "status").read_text()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root has capabilities to drop")
def test_all_threads_and_the_holder_keep_only_five_capabilities(start_mount):
    mount = start_mount()
    # A lookup waits until the holder has started.
    assert not (mount.path / "missing").exists()
    command = ["pgrep", "--parent", str(mount.process.pid)]
    [holder_id] = subprocess.check_output(command, text=True).split()
    statuses = [*read_thread_statuses(mount.process.pid), *read_thread_statuses(holder_id)]
    masks = re.findall(r"Cap(?:Prm|Eff|Bnd):\t(\w+)", "".join(statuses))
    expected = [CAP_DAC_READ_SEARCH, CAP_KILL, CAP_SYS_CHROOT, CAP_SYS_PTRACE, CAP_SYS_ADMIN]
    assert {int(mask, 16) for mask in masks} == {sum(1 << index for index in expected)}


def test_old_kernel_is_refused_by_name(cluster, tmp_path):
    command = ["setarch", "--uname-2.6", "piecelog", "mount", tmp_path, "--config", cluster.config]
    result = subprocess.run(command, capture_output=True, text=True, check=False, timeout=60)
    assert result.returncode == 1
    assert "needs Linux 5.9 or later, but this kernel is 2.6." in result.stderr
