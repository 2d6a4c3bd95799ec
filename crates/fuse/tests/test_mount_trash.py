"""A file with tags goes to the trash if a program removes or replaces it."""

import os
import subprocess

import pytest


def test_ncks_in_place_keeps_the_tagged_version(path, file, client):
    source = "netcdf t { variables: int kept; int dropped; data: kept = 1; dropped = 2; }"
    subprocess.run(["ncgen", "-o", path], input=source, text=True, check=True)
    original = path.read_bytes()
    file.add_tag("keep")
    for _ in range(2):
        subprocess.run(["ncks", "-O", "-h", "-v", "kept", path, path], check=True)

    assert sorted(os.listdir(path.parent)) == ["grid"]
    assert b"dropped" in original
    assert b"dropped" not in path.read_bytes()
    client.restore_from_trash(file.path, f"{file.path}.old")
    assert path.with_name("grid.old@keep").read_bytes() == original
    with pytest.raises(FileNotFoundError):
        path.with_name("grid@keep").read_bytes()


@pytest.mark.parametrize(
    "script",
    [
        'tar c grid | tar x -C "$0"',
        'install grid "$0"',
        'mv grid "$0"',
        'rm "$0/grid"; cp grid "$0"',
    ],
)
def test_recreated_file_keeps_its_tags_in_the_trash(path, file, client, tmp_path, script):
    file.add_tag("keep", file.write(0, b"old"))
    (tmp_path / "grid").write_bytes(b"new")
    subprocess.run(["sh", "-c", script, path.parent], cwd=tmp_path, check=True)
    assert os.listdir(path.parent) == ["grid"]
    client.restore_from_trash(file.path, f"{file.path}.old")
    assert (path.read_bytes(), path.with_name("grid.old@keep").read_bytes()) == (b"new", b"old")


def test_open_file_is_restored_with_its_later_writes(path, file, client):
    file.add_tag("keep", file.write(0, b"old"))
    with path.open("ab", buffering=0) as stream:
        path.unlink()
        stream.write(b"er")
        assert client.restore_from_trash(file.path) == [file.path]
        stream.write(b"!")
    assert path.read_bytes() == b"older!"


def test_removal_of_a_tree_reaches_the_cache_of_the_mount(path, file, client):
    inner_path = path.parent / "a" / "b" / "file"
    inner_path.parent.mkdir(parents=True)
    inner_path.write_bytes(b"data")
    descriptor = os.open(inner_path.parent, os.O_RDONLY)
    try:
        os.stat("file", dir_fd=descriptor)
        client.remove_tree(f"{os.path.dirname(file.path)}/a")
        with pytest.raises(FileNotFoundError):
            os.stat("file", dir_fd=descriptor)
    finally:
        os.close(descriptor)
    assert os.listdir(path.parent) == ["grid"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restoration consumes no link")
def test_older_file_returns_after_the_link_of_its_path(cluster, client, directory):
    path = f"{directory}/grid"
    client.create(path)
    cluster.run_command("trash", "policy", directory, "--all-files")
    client.remove_tree(path)
    cluster.run_command("ln", "-s", "absent", path)
    client.remove_tree(path)
    for name in ["link", "file"]:
        client.restore_from_trash(path, f"{directory}/{name}")
    assert path not in cluster.run_command("trash", "ls", directory)
