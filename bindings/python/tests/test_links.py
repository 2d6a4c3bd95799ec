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


def test_move_of_a_link_does_not_replace_its_own_file(cluster, fs, tree):
    source, target = f"{tree}/file", f"{tree}/06/mean"
    with pytest.raises(piecelog.InvalidArgumentError, match="link to its target"):
        fs.mv(source, target)
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_command("mv", "--replace", source, target)
    assert fs.cat(target) == b"mean"
    fs.pipe({f"{tree}/first": b"1", f"{tree}/second": b"2"})
    fs.mv(source, f"{tree}/first")
    cluster.run_command("mv", "--replace", f"{tree}/first", f"{tree}/second")
    cluster.run_command("mv", "--replace", f"{tree}/dangling", f"{tree}/first")
    assert fs.cat(f"{tree}/second") == b"mean"


def test_recursive_copy_of_a_cycle_fails_before_its_first_change(fs, directory, tmp_path):
    for name in ("first", "second"):
        fs.client.create_symbolic_link(".", f"{directory}/{name}")
        (tmp_path / name).symlink_to(".")
    with pytest.raises(piecelog.InvalidArgumentError, match="cycle"):
        fs.get(directory, str(tmp_path / "copy"), recursive=True)
    with pytest.raises(piecelog.InvalidArgumentError, match="cycle"):
        fs.put(str(tmp_path), f"{directory}/copy", recursive=True)
    assert not (tmp_path / "copy").exists() and not fs.exists(f"{directory}/copy")
