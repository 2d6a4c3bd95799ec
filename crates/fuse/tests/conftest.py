"""Real mounts. Two mounts of one cluster stand for two machines."""

import re
import subprocess
import uuid
from contextlib import ExitStack

import pytest
from mount_process import Mount


@pytest.fixture
def start_mount(cluster, tmp_path):
    mounts = []

    def start(*options, cluster=cluster, launcher=()):
        path = tmp_path / f"mount{len(mounts)}"
        path.mkdir()
        mounts.append(mount := Mount(cluster, path, options, launcher))
        stack.enter_context(mount)
        mount.wait_until_mounted()
        return mount

    with ExitStack() as stack:
        yield start
        for mount in mounts:
            mount.terminate()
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
