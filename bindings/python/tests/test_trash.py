"""The trash, through the client, fsspec and the CLI."""

import json
import subprocess

import pytest

import piecelog


def test_only_a_tagged_file_can_be_restored(client, directory):
    for name in ("tagged", "untagged"):
        client.create(f"{directory}/run/{name}").write(0, b"data")
    client.open(f"{directory}/run/tagged").add_tag("final")
    client.remove_tree(directory)

    [entry] = client.list_trash(directory)
    assert (entry.path, entry.size, entry.tag_count) == (f"{directory}/run/tagged", 4, 1)
    assert 86_000 < entry.ttl <= 86_400
    with pytest.raises(piecelog.NotFoundError, match="the trash has no file"):
        client.restore_from_trash(f"{directory}/run/untagged")
    assert client.restore_from_trash(directory, f"{directory}/new") == [
        f"{directory}/new/run/tagged"
    ]
    assert client.pin(f"{directory}/new/run/tagged@final").read(0, 9) == b"data"


def test_a_directory_keeps_all_its_files(client, fs, directory):
    fs.pipe(f"{directory}/run/a", b"data")
    client.set_trash_policy(directory, retention=3600, all_files=True)
    assert client.get_trash_policy(f"{directory}/run") == (3600, True)
    fs.rm(f"{directory}/run", recursive=True)
    assert client.empty_trash(directory) == 1
    assert client.list_trash(directory) == []
    client.remove_trash_policy(directory)
    assert client.get_trash_policy(directory) == (86_400, False)


def test_status_shows_the_space_of_the_trash(cluster, client, directory):
    def run_cli(*arguments):
        environment = cluster.get_environment()
        return subprocess.check_output(["piecelog", *arguments], env=environment, text=True)

    client.create(f"{directory}/a").write(0, bytes(100_000))
    assert "all" in run_cli("trash", "policy", directory, "--all-files")
    run_cli("rm", "-r", directory)
    assert f"{directory}/a" in run_cli("trash", "ls")
    assert json.loads(run_cli("status", "--json"))["data_usage"]["trash_bytes"] >= 100_000
    assert run_cli("trash", "empty", directory) == "1\n"
    assert json.loads(run_cli("trash", "ls", directory, "--json")) == []
