"""Symbolic and hard links in the client, in fsspec and in the CLI."""

import json
import subprocess

import pytest

import piecelog


@pytest.fixture
def tree(client, directory):
    client.create(f"{directory}/06/mean").write(0, b"mean")
    targets = {"latest": "06", "file": "latest/mean", "dangling": "none", "outer": "/etc/passwd"}
    for name, target in targets.items():
        client.create_symbolic_link(target, f"{directory}/{name}")
    return directory


def test_client_follows_only_links_that_stay_in_the_store(client, tree):
    client.open(f"{tree}/file").add_tag("step-1")
    with client.pin(f"{tree}/latest/mean@step-1") as snapshot:
        assert snapshot.read(0, 9) == b"mean"
    assert client.read_link(f"{tree}/outer") == "/etc/passwd"
    assert client.get_entry_kind(f"{tree}/latest") == "link"
    with pytest.raises(piecelog.InvalidArgumentError, match="absolute or leaves the store"):
        client.open(f"{tree}/outer")
    with pytest.raises(piecelog.NotFoundError, match="target of a symbolic link"):
        client.open(f"{tree}/dangling")


def test_hard_link_keeps_the_versions_and_tags_of_its_file(client, tree):
    client.open(f"{tree}/06/mean").add_tag("step-1")
    client.create_hard_link(f"{tree}/06/mean", f"{tree}/kept")
    client.remove(f"{tree}/06/mean")
    assert [tag.name for tag in client.open(f"{tree}/kept").list_tags()] == ["step-1"]


def test_fsspec_lists_every_link_and_enters_none(fs, tree):
    types = {info["name"].rpartition("/")[2]: info["type"] for info in fs.ls(tree)}
    others = dict.fromkeys(["dangling", "latest", "outer"], "other")
    assert types == {"06": "directory", "file": "file"} | others
    assert f"{tree}/latest/mean" not in fs.find(tree)
    assert fs.cat(f"{tree}/latest/mean") == b"mean"


def test_fsspec_moves_and_removes_a_link_itself(fs, tree):
    fs.mv(f"{tree}/latest", f"{tree}/moved", recursive=True, maxdepth=3)
    assert fs.client.read_link(f"{tree}/moved") == "06"
    fs.rm([f"{tree}/{name}" for name in ("moved", "dangling", "file", "outer")], recursive=True)
    assert fs.find(tree) == [f"{tree}/06/mean"]


def test_fsspec_copies_what_a_link_leads_to(fs, tree, tmp_path):
    fs.rm([f"{tree}/dangling", f"{tree}/outer"])
    fs.get(tree, str(tmp_path / "copy"), recursive=True)
    assert [(tmp_path / "copy" / name).read_bytes() for name in ("file", "latest/mean")] == [
        b"mean"
    ] * 2


def test_cli_shows_links_and_removes_none_of_their_targets(cluster, client, tree):
    def run_cli(*arguments):
        return subprocess.check_output(["piecelog", *arguments], env=cluster.get_environment())

    run_cli("ln", "--symbolic", "../06", f"{tree}/run/input")
    [entry] = json.loads(run_cli("ls", "--json", f"{tree}/run"))
    assert (entry["kind"], entry["link_target"]) == ("link", "../06")
    run_cli("rm", "--recursive", f"{tree}/latest")
    run_cli("rm", "--recursive", f"{tree}/run")
    assert client.stat(f"{tree}/06/mean").size == 4
