"""Sources and targets after `node recover` or a new formation."""

import contextlib
import json
import subprocess

import pytest
from cluster_fixtures import Cluster, wait_until
from sync_support import Sync, describe_store_tree, form_cluster_again

import piecelog

FILE_COUNT = 16


def write_files(client, directory, data):
    for index in range(FILE_COUNT):
        client.create(f"{directory}/{index}", exist_ok=True).write(0, data)


def query_status(cluster):
    command = ["piecelog", "status", "--json", "--config", cluster.config]
    return json.loads(subprocess.run(command, check=False, capture_output=True).stdout)


@contextlib.contextmanager
def start_recovered_cluster(tmp_path, directory, run_before_loss, run_first=None):
    """The survivor of a log group has the changes of `run_first`, but not of `run_before_loss`."""
    cluster = Cluster(tmp_path / "cluster", "--nodes=8", "--log-nodes=5", "--log-replicas=3")
    survivor_process = None
    try:
        with piecelog.connect(cluster.config) as client:
            write_files(client, directory, b"old")
            if run_first:
                run_first(cluster)
            wait_until(lambda: not query_status(cluster)["problems"])
            root, *groups = (
                set(group["members"]) for group in query_status(cluster)["raft_groups"]
            )
            members = next(members for members in groups if len(members & root) == 1)
            (survivor,), lost_nodes = members & root, members - root
            cluster.kill_node(int(survivor.removeprefix("node-")))
            run_before_loss(cluster, client)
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


@pytest.fixture
def recovered_cluster(tmp_path, directory):
    """The recovery has lost versions of the tag "damaged"."""

    def add_tag(_, client):
        write_files(client, directory, b"bad")
        client.add_directory_tag(directory, "damaged")

    with start_recovered_cluster(tmp_path, directory, add_tag) as cluster:
        yield cluster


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


def test_last_copy_of_lost_writes_is_kept(sync, s3_url, second_client, directory, tmp_path):
    targets = [directory, s3_url, f"file://{tmp_path}/backup"]

    def copy_writes(cluster, client):
        write_files(client, directory, b"bad")
        sync.configs["--source-config"] = cluster.config
        for target in targets:
            sync.run(directory, target)

    with (
        start_recovered_cluster(tmp_path, directory, copy_writes) as cluster,
        piecelog.connect(cluster.config) as client,
    ):
        # The versions of the source are first below those of the copies, and then above them.
        for _ in range(2):
            for target in targets:
                sync.assert_failure("since a recovery", directory, target)
            write_files(client, directory, b"new")
        assert {path.read_bytes() for path in tmp_path.glob("backup/[0-9]*")} == {b"bad"}
        for target in targets:
            sync.run(directory, target, "--overwrite")
            sync.run(directory, target)
        assert describe_store_tree(second_client, directory) == describe_store_tree(
            client, directory
        )


def test_recovered_target_is_updated(sync, client, directory, tmp_path):
    target = f"{directory}-copy"

    def copy_files(cluster):
        sync.configs["--target-config"] = cluster.config
        write_files(client, directory, b"old")
        sync.run(directory, target)

    with (
        start_recovered_cluster(tmp_path, directory, lambda *_: None, copy_files) as cluster,
        piecelog.connect(cluster.config) as target_client,
    ):
        for data in [b"one", b"two"]:
            write_files(client, directory, data)
            sync.run(directory, target)
        assert describe_store_tree(target_client, target) == describe_store_tree(client, directory)


def test_new_formation_needs_overwrite(route, private_cluster, second_client, directory):
    route.sync.configs["--source-config"] = private_cluster.config
    with piecelog.connect(private_cluster.config) as client:
        write_files(client, directory, b"old")
    route.run()
    form_cluster_again(private_cluster)
    with piecelog.connect(private_cluster.config) as client:
        write_files(client, directory, b"new")
        route.sync.assert_failure("earlier formation", *route.hops[0])
        route.sync.run(*route.hops[0], "--overwrite")
        route.run()
        assert describe_store_tree(second_client, directory) == describe_store_tree(
            client, directory
        )
