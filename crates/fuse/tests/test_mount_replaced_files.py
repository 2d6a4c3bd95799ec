"""Programs that rename a temporary file over the original keep its tags."""

import os
import subprocess

import pytest
from cluster_fixtures import wait_until


def test_ncks_in_place_keeps_the_tagged_version(path, file):
    source = "netcdf t { variables: int kept; int dropped; data: kept = 1; dropped = 2; }"
    subprocess.run(["ncgen", "-o", path], input=source, text=True, check=True)
    original = path.read_bytes()
    file.add_tag("keep")
    for _ in range(2):
        subprocess.run(["ncks", "-O", "-h", "-v", "kept", path, path], check=True)

    assert sorted(os.listdir(path.parent)) == ["grid", "grid.~1~"]
    assert b"dropped" in original
    assert b"dropped" not in path.read_bytes()
    assert path.with_name("grid.~1~@keep").read_bytes() == original
    with pytest.raises(FileNotFoundError):
        path.with_name("grid@keep").read_bytes()


def test_open_backup_outlasts_its_last_tag(path, file):
    file.add_tag("keep", file.write(0, b"old"))
    with path.open("r+b", buffering=0) as stream:
        path.with_name("new").write_bytes(b"new")
        path.with_name("new").replace(path)
        assert path.with_name("grid.~1~").read_bytes() == b"old"
        file.remove_tag("keep")
        wait_until(lambda: os.listdir(path.parent) == ["grid"])
        assert (stream.read(), path.read_bytes()) == (b"old", b"new")
