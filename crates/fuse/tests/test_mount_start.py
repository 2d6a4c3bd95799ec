"""No program writes to the local disk below a mount unnoticed."""

import os
import signal
import subprocess

from cluster_fixtures import wait_until
from mount_calls import is_mounted
from mount_process import Mount

PIPES = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}


def test_background_mount_is_ready_when_its_command_returns(cluster, file, tmp_path):
    with Mount(cluster, tmp_path, ["--background"], **PIPES) as mount:
        output, _ = mount.process.communicate(timeout=60)
        assert mount.process.returncode == 0
        (tmp_path / file.path[1:]).write_bytes(b"forecast")
        assert file.read().data == b"forecast"
        os.kill(int(output), signal.SIGTERM)
        wait_until(lambda: not mount.list_process_ids())
        assert not is_mounted(tmp_path) and not os.listdir(tmp_path)


def test_directory_with_an_entry_is_refused(cluster, tmp_path):
    (tmp_path / "grid.nc").touch()
    for options in ([], ["--background"]):
        with Mount(cluster, tmp_path, options, **PIPES) as mount:
            output, log = mount.process.communicate(timeout=60)
            assert (mount.process.returncode, output) == (1, "")
            assert "not empty" in log and "grid.nc" in log
            assert not is_mounted(tmp_path)
