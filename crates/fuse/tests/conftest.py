"""Real mounts. Two mounts of one cluster stand for two machines."""

import os
import re
import subprocess
import uuid

import pytest
from cluster_fixtures import wait_until


class Mount:
    def __init__(self, cluster, path, options, launcher):
        self.path = path
        command = [*launcher, "piecelog", "mount", path, *options]
        if os.geteuid() != 0 and "--allow-cached-size" not in options:
            command.append("--allow-cached-size")
        self.process = subprocess.Popen(command, env=cluster.get_environment())
        wait_until(lambda: self.process.poll() is not None or path.is_mount())
        assert path.is_mount()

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
        mounts.append(Mount(cluster, path, options, launcher))
        return mounts[-1]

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
