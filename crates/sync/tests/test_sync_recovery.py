"""A source whose directory tag has lost files in `node recover`."""

import json
import subprocess

import pytest
from cluster_fixtures import Cluster, wait_until
from sync_support import Sync

import piecelog

FILE_COUNT = 16


def write_files(client, directory, data):
    for index in range(FILE_COUNT):
        client.create(f"{directory}/{index}", exist_ok=True).write(0, data)


def query_status(cluster):
    command = ["piecelog", "status", "--json", "--config", cluster.config]
    return json.loads(subprocess.run(command, check=False, capture_output=True).stdout)


@pytest.fixture
def recovered_cluster(tmp_path, directory):
    """The survivor of a log group has missed the versions of the tag "damaged"."""
    cluster = Cluster(tmp_path / "cluster", "--nodes=8", "--log-nodes=5", "--log-replicas=3")
    survivor_process = None
    try:
        with piecelog.connect(cluster.config) as client:
            write_files(client, directory, b"old")
            wait_until(lambda: not query_status(cluster)["problems"])
            root, *groups = (
                set(group["members"]) for group in query_status(cluster)["raft_groups"]
            )
            members = next(members for members in groups if len(members & root) == 1)
            (survivor,), lost_nodes = members & root, members - root
            cluster.kill_node(int(survivor.removeprefix("node-")))
            write_files(client, directory, b"bad")
            client.add_directory_tag(directory, "damaged")
        for name in lost_nodes:
            cluster.kill_node(int(name.removeprefix("node-")))
        config = cluster.directory / "nodes" / f"{survivor}.toml"
        survivor_process = subprocess.Popen(["piecelog", "node", "run", config])
        wait_until(
            lambda: (
                {node["name"] for node in query_status(cluster)["nodes"] if node["error"]}
                == lost_nodes
            )
        )
        cluster.run_command("node", "recover", "--accept-data-loss", "--lost", *lost_nodes)
        yield cluster
    finally:
        if survivor_process:
            survivor_process.kill()
            survivor_process.wait()
        cluster.stop()


def test_tag_with_lost_files_delays_only_the_later_tags(
    recovered_cluster, second_cluster, second_client, directory
):
    sync = Sync(recovered_cluster.config, second_cluster.config)
    with piecelog.connect(recovered_cluster.config) as client:
        write_files(client, directory, b"new")
        client.add_directory_tag(directory, "intact")
        sync.assert_failure("remove the tag at the source", directory, directory)
        paths = [f"{directory}/{entry.name}" for entry in second_client.list(directory)]
        assert [second_client.pin(path).read() for path in paths] == [b"new"] * FILE_COUNT
        client.remove_directory_tag(directory, "damaged")
    sync.run(directory, directory)
    assert [tag.name for tag in second_client.list_directory_tags(directory)] == ["intact"]
