"""Mounts and libraries whose token has paths and a UID."""

import os
import stat

import pytest

import piecelog

USER_ID, GROUP_ID = 4242, 4343


@pytest.fixture
def config(cluster, directory, tmp_path):
    user = ["--uid", str(USER_ID), "--gid", str(GROUP_ID)]
    return cluster.create_writer_config(tmp_path, "--path", f"{directory}/home", *user)


def get_permissions(path):
    status = path.stat()
    return stat.S_IMODE(status.st_mode), status.st_uid, status.st_gid


def test_user_owns_the_output_of_a_library(start_mount, config, directory):
    with piecelog.connect(config) as client:
        client.create(f"{directory}/home/run7/grid").write(0, b"data")
    home = start_mount().path / directory[1:] / "home"
    assert get_permissions(home) == get_permissions(home / "run7") == (0o755, USER_ID, GROUP_ID)
    assert get_permissions(home / "run7/grid") == (0o644, USER_ID, GROUP_ID)


@pytest.mark.parametrize("options", [[], ["--write-back"]])
def test_mount_works_within_the_paths_of_its_token(
    start_mount, cluster, client, directory, tmp_path, options
):
    client.create(f"{directory}/secret").write(0, b"secret")
    user = ["--uid", str(os.getuid() or USER_ID), "--gid", str(os.getgid())]
    config = cluster.create_writer_config(tmp_path, "--path", f"{directory}/home", *user)
    parent = start_mount("--config", config, *options).path / directory[1:]
    assert os.listdir(parent) == ["home"]
    assert not (parent / "secret").exists()
    with pytest.raises(PermissionError):
        (parent / "other").mkdir()
    assert os.statvfs(parent).f_bavail > 0

    data, path = os.urandom(3 << 20), parent / "home/file"
    with open(os.open(path, os.O_CREAT | os.O_WRONLY, 0o444), "wb") as read_only_file:
        read_only_file.write(data)
    assert path.rename(path.with_name("renamed")).read_bytes() == data
    with open(path, "w+b", buffering=0) as removed_file:
        path.unlink()
        removed_file.write(data)
        assert os.pread(removed_file.fileno(), len(data), 0) == data
