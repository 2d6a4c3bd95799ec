"""A file of the mount on which another file is mounted, as a container does."""

import os
import subprocess
from contextlib import contextmanager

import pytest
from test_mount_resumption import KERNEL_VERSION

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a file")

# The second form resolves its target as container runtimes do.
MOUNT_SCRIPT = """
import ctypes, os, sys
source, target, form = sys.argv[1:]
if form == "descriptor":
    target = f"/proc/self/fd/{os.open(target, os.O_PATH)}"
    os.stat(target)
MS_BIND = 4096
assert ctypes.CDLL(None).mount(source.encode(), target.encode(), None, MS_BIND, None) == 0
"""


@contextmanager
def start_container(source, target, form="path"):
    """Yield the path of `target` in another mount namespace, which has `source` mounted on it."""
    script = 'python3 -c "$@" && echo && exec cat'
    command = ["unshare", "--mount", "sh", "-c", script, "sh", MOUNT_SCRIPT, source, target, form]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as container:
        assert container.stdout.readline()
        yield type(target)(f"/proc/{container.pid}/root{target}")


@pytest.fixture
def private_path(tmp_path):
    (path := tmp_path / "private").write_bytes(b"private")
    return path


@pytest.mark.parametrize("form", ["path", "descriptor"])
def test_mount_on_a_file_survives_lookups_in_all_namespaces(path, file, private_path, form):
    file.write(0, b"shared")
    with start_container(private_path, path, form) as covered_path:
        assert covered_path.read_bytes() == b"private"
        with path.open("rb") as stream:
            assert path.stat().st_size == 6 and stream.read() == b"shared"
        file.append(b" data")
        assert path.read_bytes() == b"shared data"
        covered_path.write_bytes(b"edited")
    assert (private_path.read_bytes(), file.read().data) == (b"edited", b"shared data")
    with path.open("rb") as reader, path.open("r+b", buffering=0) as writer:
        writer.write(b"SHARED")
        assert reader.read() == b"shared data"


def test_source_of_a_mount_with_the_same_name_keeps_a_node_for_each_open(path, file):
    file.write(0, b"old")
    (target := path.with_name("run") / path.name).parent.mkdir()
    target.touch()
    with start_container(path, target) as covered_path, path.open("rb") as reader:
        path.write_bytes(b"new")
        assert (reader.read(), covered_path.read_bytes()) == (b"old", b"new")


@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="Linux cannot resend requests")
def test_mount_on_a_file_survives_a_crash(start_mount, file, private_path):
    mount = start_mount()
    with start_container(private_path, mount.path / file.path[1:]) as covered_path:
        mount.kill()
        assert covered_path.read_bytes() == b"private"
