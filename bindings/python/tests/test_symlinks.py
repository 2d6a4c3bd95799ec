"""Symbolic links in the client and in fsspec."""

import os

import pytest

import piecelog

LINK_TARGETS = {"cycle": ".", "dangling": "missing", "input": "../input"}


@pytest.fixture
def run_directory(client, directory):
    """Holds the links in `LINK_TARGETS`, and `grid`, a link to a file."""
    client.create(f"{directory}/input/grid").write(0, b"data")
    for name, target in {**LINK_TARGETS, "grid": "input/grid"}.items():
        client.create_symlink(target, f"{directory}/run/{name}")
    return f"{directory}/run"


def test_client_lists_reads_and_follows_links(client, run_directory):
    assert [entry.is_symlink for entry in client.list(run_directory)] == [True] * 4
    [entry] = client.list(f"{run_directory}/input")
    assert entry == ("grid", False) and not entry.is_symlink
    assert client.read_link(f"{run_directory}/cycle/input") == "../input"
    assert client.open(f"{run_directory}/grid").read().data == b"data"
    with pytest.raises(piecelog.InvalidArgumentError, match="not a symbolic link"):
        client.read_link(run_directory)
    with pytest.raises(piecelog.NotFoundError):
        client.open(f"{run_directory}/dangling")


def test_traversal_reports_links_without_entering_them(fs, run_directory):
    infos = fs.find(run_directory, detail=True).values()
    assert [(info["type"], info["size"], info["destination"]) for info in infos] == [
        ("link", 0, "."),
        ("link", 0, "missing"),
        ("file", 4, "input/grid"),
        ("link", 0, "../input"),
    ]
    assert fs.isdir(f"{run_directory}/input")
    assert fs.lexists(f"{run_directory}/dangling") and not fs.exists(f"{run_directory}/dangling")


@pytest.mark.parametrize("suffix", ["/", "/*"])
def test_copies_hold_the_content_of_files_and_all_other_links(fs, run_directory, tmp_path, suffix):
    for _ in range(2):
        fs.get(run_directory + suffix, f"{tmp_path}/", recursive=True)
        fs.put(f"{tmp_path}{suffix}", f"{run_directory}-put/", recursive=True)
        fs.copy(run_directory + suffix, f"{run_directory}-copy/", recursive=True)
    assert {name: os.readlink(tmp_path / name) for name in LINK_TARGETS} == LINK_TARGETS
    for copy in (f"{run_directory}-put", f"{run_directory}-copy"):
        targets = {name: fs.client.read_link(f"{copy}/{name}") for name in LINK_TARGETS}
        assert targets == LINK_TARGETS
        assert fs.cat(f"{copy}/grid") == b"data" and not fs.islink(f"{copy}/grid")


def test_move_and_removal_keep_the_targets(fs, directory, run_directory):
    fs.makedirs(f"{directory}/other/input")
    with pytest.raises(IsADirectoryError):
        fs.mv(f"{run_directory}/input", f"{directory}/other", recursive=True)
    fs.rm(f"{run_directory}/dangling", recursive=True)
    fs.rm(run_directory, recursive=True)
    assert fs.find(directory) == [f"{directory}/input/grid"]
