"""A pass changes only what it has written, and grants no more access than the source does."""

import contextlib
import os
import signal
import time

import pytest
from cluster_fixtures import Cluster, wait_until
from sync_support import (
    MIB,
    describe_store_tree,
    fetch_metrics,
    generate_data,
    list_paths,
    start_slow_copy,
    start_with_metrics,
)

import piecelog

pytestmark = pytest.mark.xdist_group("sync-ownership")


@pytest.mark.parametrize("options", [[], ["--delete"]])
@pytest.mark.parametrize("is_local", [False, True])
def test_renamed_and_linked_copies_stay(
    sync, client, second_client, directory, tmp_path, is_local, options
):
    target = tmp_path if is_local else directory
    address = f"file://{target}" if is_local else directory
    files = [client.create(f"{directory}/{name}") for name in ["linked", "renamed", "run/grid"]]
    for data in [b"old", b"new", b"end"]:
        for file in files:
            file.write(0, data)
        sync.run(directory, address, *options)
        if data == b"old":
            link = os.link if is_local else second_client.create_hard_link
            rename = os.rename if is_local else second_client.rename
            for keep, name in [(link, "linked"), (rename, "renamed"), (rename, "run")]:
                keep(f"{target}/{name}", f"{target}/{name}.kept")

    def read_copy(path):
        return (
            (target / path).read_bytes()
            if is_local
            else second_client.pin(f"{target}/{path}").read()
        )

    assert {read_copy(path) for path in ["linked.kept", "renamed.kept", "run.kept/grid"]} == {
        b"old"
    }
    assert {read_copy(path) for path in ["linked", "renamed", "run/grid"]} == {b"end"}


def test_store_keeps_the_tags_of_a_replaced_file(sync, client, second_client, directory):
    for data in [b"first", b"second"]:
        file = client.create(f"{directory}/new")
        file.add_tag("final", file.write(0, data))
        client.rename(file.path, f"{directory}/grid", replace=True)
        sync.run(directory, directory)
    sync.run(directory, directory)
    assert second_client.pin(f"{directory}/grid.~1~@final").read() == b"first"
    sync.run(directory, directory, "--delete")
    assert describe_store_tree(second_client, directory) == describe_store_tree(client, directory)


@pytest.fixture
def standby(sync, tmp_path):
    """A target cluster whose last three nodes have only the storage role."""
    cluster = Cluster(tmp_path / "cluster", "--nodes=6", "--log-nodes=3")
    sync.configs["--target-config"] = cluster.config
    with piecelog.connect(cluster.config) as client:
        yield cluster, client
    cluster.stop()


@contextlib.contextmanager
def start_stalled_commit(sync, cluster, directory):
    """Yields a process whose commit waits for its upload, or that is about to reach this state."""
    storage_ids = cluster.get_process_ids()[3:]
    for process_id in storage_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        process, url = start_with_metrics(sync, directory, directory)
        wait_until(lambda: fetch_metrics(url)["written_bytes_total"] > 0)
        time.sleep(0.5)
        yield process
    finally:
        for process_id in storage_ids:
            os.kill(process_id, signal.SIGCONT)


@pytest.mark.parametrize("has_user_write", [False, True])
def test_interrupted_commit_is_told_from_a_write_of_a_user(
    sync, standby, client, directory, has_user_write
):
    (cluster, target_client), file = standby, client.create(f"{directory}/grid")
    file.write(0, generate_data(MIB))
    sync.run(directory, directory)
    file.write(4096, generate_data(200_000))
    with start_stalled_commit(sync, cluster, directory) as process:
        process.kill()
        process.wait()
    if has_user_write:
        target_client.open(file.path).write(0, b"user")
        sync.assert_failure("has changed since", directory, directory)
        assert target_client.pin(file.path).read(0, 4) == b"user"
    else:
        assert sync.run(directory, directory)["read_bytes"] < MIB
        assert target_client.pin(file.path).read() == file.read().data


def test_write_of_a_user_during_a_replacement_stays(sync, standby, client, directory):
    (cluster, target_client), file = standby, client.create(f"{directory}/grid")
    data = generate_data(MIB)
    file.write(0, data)
    sync.run(directory, directory)
    file.truncate(200_000)
    with start_stalled_commit(sync, cluster, directory) as process:
        target_client.open(file.path).truncate(500_000)
    assert process.wait() == 1
    assert target_client.pin(file.path).read() == data[:500_000]


def test_user_cannot_read_a_private_file_during_a_pass(
    sync, second_cluster, second_client, directory, tmp_path
):
    source = tmp_path / "source"
    for name, mode in [("", 0o755), ("private", 0o700), ("restricted", 0o755)]:
        (source / name).mkdir()
        (source / name).chmod(mode)
    (source / "private/report").write_text("secret")
    sync.run(f"file://{source}", directory)
    (source / "private").rename(source / "renamed")
    (source / "restricted").chmod(0o700)
    (source / "restricted/report").write_text("secret")
    (source / "large").write_bytes(generate_data(12 * MIB))
    config = second_cluster.create_writer_config(tmp_path, "--uid", "54321", "--gid", "54321")
    process = start_slow_copy(sync, f"file://{source}", directory)
    process.kill()
    process.wait()
    paths = [path for path, kind in list_paths(second_client, directory).items() if kind == "file"]
    assert any(".moved." in path for path in paths)
    with piecelog.connect(config) as user:
        for path in [*paths, "restricted/report"]:
            with pytest.raises(piecelog.PermissionDeniedError):
                user.pin(f"{directory}/{path}").read()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root sets owners")
def test_replaced_directory_loses_its_owner(
    route, cluster, second_cluster, client, directory, tmp_path
):
    (tmp_path / "original/results").mkdir(parents=True)
    os.chown(tmp_path / "original/results", 1001, 1001)
    route.sync.run(f"file://{tmp_path}/original", directory, "--target-config", cluster.config)
    for owner_id in [1001, 0]:
        route.run("--delete")
        route.sync.run(
            directory, f"file://{tmp_path}/copy", "--source-config", second_cluster.config
        )
        status = (tmp_path / "copy/results").stat()
        assert (status.st_uid, status.st_gid) == (owner_id, owner_id)
        client.remove(f"{directory}/results")
        client.create_directory(f"{directory}/results")


def test_names_with_the_reserved_prefix_are_copied(route, client, second_client, directory):
    for name in [".piecelog-sync-notes", ".piecelog-sync-old/grid"]:
        client.create(f"{directory}/{name}").write(0, b"data")
    route.run()
    assert describe_store_tree(second_client, directory) == describe_store_tree(client, directory)


@pytest.mark.parametrize("size_change", [0, MIB, -4096])
def test_pass_that_is_killed_after_its_commit_resumes(
    sync, client, second_client, directory, size_change
):
    file = client.create(f"{directory}/grid")
    file.write(0, generate_data(8 * MIB))
    sync.run(directory, directory)
    copy = second_client.open(file.path)
    version = copy.stat().version
    file.write(4096, generate_data(6 * MIB))
    file.truncate(8 * MIB + size_change)
    process = sync.start(directory, directory)
    # The pass records the version only after it has read it back.
    copy.wait_for_version(version + 1, timeout=60)
    process.kill()
    process.wait()
    sync.run(directory, directory)
    assert copy.read().data == file.read().data
