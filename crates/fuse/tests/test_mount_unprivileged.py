"""A mount that an ordinary user runs through fusermount3."""

import os
import shutil
import stat
import subprocess
import tempfile
from functools import partial
from pathlib import Path

import pytest
from cluster_fixtures import wait_until

NOBODY_ID = 65534
PTRACE_SCOPE = Path("/proc/sys/kernel/yama/ptrace_scope")


@pytest.fixture
def home(cluster):
    """A directory of the user `nobody`, with the binary and a client configuration."""
    if os.geteuid() != 0:
        pytest.skip("all other mount tests already run without privileges")
    if not os.stat("/dev/fuse").st_mode & stat.S_IWOTH:
        pytest.skip("ordinary users may not open /dev/fuse")
    if PTRACE_SCOPE.exists() and int(PTRACE_SCOPE.read_text()) != 0:
        pytest.skip("ordinary users may not trace their other processes")
    with tempfile.TemporaryDirectory() as directory:
        os.chown(directory, NOBODY_ID, NOBODY_ID)
        for source in [shutil.which("piecelog"), cluster.config]:
            os.chown(shutil.copy(source, directory), NOBODY_ID, NOBODY_ID)
        yield directory


@pytest.mark.parametrize("mount_options", [[], ["--allow-cached-size"]])
def test_ordinary_user_writes_locks_and_reads(home, file, mount_options):
    options = {"user": NOBODY_ID, "group": NOBODY_ID, "extra_groups": [], "cwd": home}
    run_shell = partial(subprocess.check_output, shell=True, timeout=60, **options)
    path, data = f"mount{file.path}", os.urandom(3_000_000)

    def is_mounted():
        return f"{home}/mount " in Path("/proc/mounts").read_text()

    run_shell("mkdir mount")
    command = ["./piecelog", "mount", "mount", "--config", "client.toml", *mount_options]
    with subprocess.Popen(command, **options) as mount:
        try:
            wait_until(is_mounted)
            run_shell(f"flock {path} dd of={path} bs={len(data)} iflag=fullblock", input=data)
            assert file.read() == (1, data)
            assert run_shell(f"cat {path}") == data
            output = run_shell(f"(cat <> {path}) 2>&1 || true")
            assert output == data if mount_options else b"not permitted" in output
        finally:
            mount.terminate()
    assert mount.returncode == 0 and not is_mounted()
