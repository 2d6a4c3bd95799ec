"""Mounts of a subdirectory, the helper of mount(8), and metrics."""

import errno
import os
import socket
import subprocess
from contextlib import suppress
from pathlib import Path
from urllib.request import urlopen

import pytest
from cluster_fixtures import wait_until
from mount_calls import expect_error, is_mounted
from test_mount_resumption import KERNEL_VERSION

HELPER = Path(__file__).parents[3] / "deploy" / "mount.piecelog"


def run_command(cluster, *command):
    environment = cluster.get_environment()
    return subprocess.run(
        command, env=environment, check=False, capture_output=True, text=True, timeout=60
    )


def test_subdirectory_is_the_root_and_follows_a_rename(start_mount, client, file):
    directory = os.path.dirname(file.path)
    client.create(f"{directory}/run/input").write(0, b"input")
    mount = start_mount("--subdirectory", f"{directory}/run")
    assert os.listdir(mount.path) == ["input"]
    client.rename(f"{directory}/run", f"{directory}/archive/run")
    if KERNEL_VERSION >= (6, 9):
        mount.kill()
    assert (mount.path / "input@1").read_bytes() == b"input"
    (mount.path / "output").write_bytes(b"output")
    assert client.open(f"{directory}/archive/run/output").read().data == b"output"


@pytest.mark.parametrize("suffix", ["", "-absent"])
def test_subdirectory_must_be_a_directory(cluster, file, tmp_path, suffix):
    result = run_command(
        cluster, "piecelog", "mount", tmp_path, "--subdirectory", file.path + suffix
    )
    assert result.returncode == 1 and file.path + suffix in result.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="mount(8) needs root")
def test_helper_passes_the_options_of_fstab(cluster, file, tmp_path):
    (path := tmp_path / "mount point").mkdir()
    file.write(0, b"data")
    command = [HELPER, os.path.dirname(file.path), path, "-n", "-o"]
    result = run_command(cluster, *command, "rw,write_bak")
    assert result.returncode == 32 and "--write-bak" in result.stderr
    options = (
        f"ro,_netdev,x-systemd.automount,allow_other,config={cluster.config},log={tmp_path}/log"
    )
    assert run_command(cluster, *command, options, "-f").returncode == 0 and not is_mounted(path)
    assert run_command(cluster, *command, options).returncode == 0
    try:
        assert (path / "grid").read_bytes() == b"data"
        with expect_error(errno.EROFS):
            (path / "new").touch()
    finally:
        subprocess.check_call(["umount", "--lazy", path])
    assert "mounted" in (tmp_path / "log").read_text()


def test_metrics_count_calls_and_restarts(cluster, start_mount, file, tmp_path):
    def fetch_metrics():
        with suppress(OSError), urlopen(f"http://{address}/metrics") as response:
            rows = (line.split() for line in response.read().decode().splitlines())
            return {
                row[0].removeprefix("piecelog_mount_"): float(row[1])
                for row in rows
                if row[0] != "#"
            }
        return {}

    with socket.socket() as reservation:
        # A bound socket that does not listen keeps the port from others, but not from the mount.
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reservation.getsockname()[1]}"
        mount = start_mount("--write-back", "--metrics-address", address)
        with open(f"{mount.path}{file.path}", "r+b", buffering=0) as stream:
            assert [stream.write(b"data") for _ in range(3)] == [4] * 3
            assert os.pread(stream.fileno(), 5, 0) == b"datad"
            metrics = fetch_metrics()
        expected = {
            'requests_total{method="write"}': 3,
            "buffered_writes_total": 2,
            "open_files": 1,
        }
        expected |= {"written_bytes_total": 12, "read_bytes_total": 5, "lost_buffers_total": 0}
        assert {name: metrics[name] for name in expected} == expected
        (tmp_path / "second").mkdir()
        result = run_command(
            cluster, "piecelog", "mount", tmp_path / "second", "--metrics-address", address
        )
        assert result.returncode == 1 and address in result.stderr
        if KERNEL_VERSION >= (6, 9):
            mount.kill()
            wait_until(lambda: fetch_metrics().get("restarts_total") == 1)
