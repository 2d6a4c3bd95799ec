"""Real mounts. Two mounts of one cluster stand for two machines."""

import os
import re
import signal
import subprocess
import threading
import uuid
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from cluster_fixtures import wait_until

# A mount waits for its cluster without a timeout. It is killed after this time, so that no test hangs.
MAX_MOUNT_SECONDS = 600


class Mount:
    def __init__(self, cluster, path, options, launcher):
        self.path = path
        command = [*launcher, "piecelog", "mount", path, *options]
        if os.geteuid() != 0 and "--allow-cached-size" not in options:
            command.append("--allow-cached-size")
        self.tag = str(uuid.uuid4())
        environment = {**cluster.get_environment(), "MOUNT_TAG": self.tag}
        self.process = subprocess.Popen(command, env=environment)
        self.watchdog = threading.Timer(MAX_MOUNT_SECONDS, self.abort)
        self.watchdog.daemon = True
        self.watchdog.start()

    def wait_until_mounted(self):
        wait_until(lambda: self.process.poll() is not None or self.path.is_mount())
        assert self.path.is_mount()

    def list_process_ids(self):
        """Return the IDs of the processes that this mount has started, itself included."""
        process_ids = []
        for path in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if (path / "exe").readlink().name == "piecelog" and (
                    self.tag.encode() in (path / "environ").read_bytes()
                ):
                    process_ids.append(int(path.name))
        return process_ids

    def abort(self):
        """Kill all processes of the mount, which fails every call that waits for it."""
        while process_ids := self.list_process_ids():
            for signal_number in (signal.SIGSTOP, signal.SIGKILL):
                for process_id in process_ids:
                    with suppress(ProcessLookupError):
                        os.kill(process_id, signal_number)
        self.process.wait(60)
        command = ["fusermount3", "-uzq"] if os.geteuid() else ["umount", "-lcq"]
        subprocess.run([*command, self.path], check=False)

    def stop(self):
        self.process.terminate()
        assert self.process.wait(60) == 0
        assert not self.path.is_mount()


@pytest.fixture
def start_mount(cluster, tmp_path):
    mounts = []

    def start(*options, cluster=cluster, launcher=()):
        path = tmp_path / f"mount{len(mounts)}"
        path.mkdir()
        mounts.append(mount := Mount(cluster, path, options, launcher))
        stack.callback(mount.watchdog.cancel)
        stack.callback(mount.abort)
        mount.wait_until_mounted()
        return mount

    with ExitStack() as stack:
        yield start
        for mount in mounts:
            mount.process.terminate()
        for mount in mounts:
            mount.stop()


@pytest.fixture
def reader_mount(cluster, start_mount, tmp_path):
    """A mount whose token has the role `reader`."""
    command = ["piecelog", "token", "create", f"reader-{uuid.uuid4()}", "--role", "reader"]
    token = subprocess.check_output(command, env=cluster.get_environment(), text=True).strip()
    config = tmp_path / "reader.toml"
    config.write_text(re.sub(r"(?m)^token = .*", f'token = "{token}"', cluster.config.read_text()))
    return start_mount("--config", config)


@pytest.fixture
def paths(start_mount, file):
    """The paths of `file` in two mounts."""
    return [start_mount().path / file.path[1:] for _ in range(2)]


@pytest.fixture
def path(start_mount, file):
    """The path of `file` in one mount."""
    return start_mount().path / file.path[1:]
