"""Programs that remove their target before they create it keep its tags in a backup."""

import os
import subprocess

import pytest


@pytest.mark.parametrize(
    "script", ['tar c grid | tar x -C "$0"', 'install grid "$0"', 'mv grid "$0"']
)
def test_recreated_file_keeps_its_tags_in_a_backup(path, file, tmp_path, script):
    file.add_tag("keep", file.write(0, b"old"))
    (tmp_path / "grid").write_bytes(b"new")
    subprocess.run(["sh", "-c", script, path.parent], cwd=tmp_path, check=True)
    assert sorted(os.listdir(path.parent)) == ["grid", "grid.~1~"]
    assert (path.read_bytes(), path.with_name("grid.~1~@keep").read_bytes()) == (b"new", b"old")


def test_removal_by_another_process_leaves_no_backup(path, file):
    file.add_tag("keep")
    subprocess.run(["rm", path], check=True)
    path.write_bytes(b"new")
    assert os.listdir(path.parent) == ["grid"]
