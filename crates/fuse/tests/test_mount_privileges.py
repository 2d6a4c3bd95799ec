"""The capabilities and the signals of the mount's process."""

import os
import re
import signal
from contextlib import suppress
from pathlib import Path

import pytest

CAP_DAC_READ_SEARCH, CAP_SYS_CHROOT, CAP_SYS_PTRACE, CAP_SYS_ADMIN = 2, 18, 19, 21


def read_thread_statuses(process_id):
    for path in Path(f"/proc/{process_id}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            yield (path / "status").read_text()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root has capabilities to drop")
def test_all_threads_and_the_holder_keep_only_four_capabilities(start_mount):
    mount = start_mount()
    holder_id = mount.find_holder()
    statuses = [*read_thread_statuses(mount.process.pid), *read_thread_statuses(holder_id)]
    masks = re.findall(r"Cap(?:Prm|Eff|Bnd):\t(\w+)", "".join(statuses))
    expected = [CAP_DAC_READ_SEARCH, CAP_SYS_CHROOT, CAP_SYS_PTRACE, CAP_SYS_ADMIN]
    assert {int(mask, 16) for mask in masks} == {sum(1 << index for index in expected)}


def test_mount_survives_sighup(start_mount, file):
    mount = start_mount()
    mount.process.send_signal(signal.SIGHUP)
    assert (mount.path / file.path[1:]).read_bytes() == b""
    mount.stop()
