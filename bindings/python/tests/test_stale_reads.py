"""Stale reads and opens never contradict what their client has seen (P3)."""

import pickle
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Barrier
from types import SimpleNamespace

import pytest
from cluster_fixtures import Cluster, wait_until
from process_helpers import run_forked

import piecelog

TIMEOUT_SECONDS = 8
NAMES = ["unchanged", "written", "tagged", "replaced", "removed", "fenced", "moved/grid"]
OUTDATED_CALLS = {
    "written version": lambda client, files: read_stale(files["written"]),
    "tag pattern": lambda client, files: read_stale(files["tagged"], "step-*"),
    "moved tag": lambda client, files: read_stale(files["tagged"], "current"),
    "removed tag": lambda client, files: read_stale(files["tagged"], "draft"),
    "replaced path": lambda client, files: client.open("/replaced", allow_stale=True),
    "removed path": lambda client, files: client.open("/removed", allow_stale=True),
    "moved directory": lambda client, files: client.open("/moved/grid", allow_stale=True),
    "path after any change": lambda client, files: client.open("/unchanged", allow_stale=True),
    "tag after any change": lambda client, files: read_stale(files["tagged"], "step-1"),
    "pickled version": lambda client, files: read_stale(copy_by_pickle(files["written"])),
    "pickled tag": lambda client, files: read_stale(copy_by_pickle(files["tagged"]), "step-*"),
    "pickled path": lambda client, _: copy_by_pickle(client).open("/replaced", allow_stale=True),
}


def copy_by_pickle(value):
    return pickle.loads(pickle.dumps(value))


def read_stale(file, selector=None):
    return file.read(0, 100, version=selector, allow_stale=True)


def write_old_state(cluster):
    """Without node 1, every commit needs node 2, and tells it of the preceding ones."""
    cluster.kill_node(1)
    with piecelog.connect(cluster.config) as client:
        files = [client.create(f"/{name}") for name in NAMES]
        for file in files:
            file.write(0, b"one")
            for tag in ["step-1", "current", "draft"]:
                file.add_tag(tag)
            file.write(0, b"two")
        for file in files:
            file.add_tag("last")
        client.create_directory("/last")
    cluster.start()
    command = ["piecelog", "status", "--check", "--brief", "--config", cluster.config]
    wait_until(lambda: subprocess.run(command, check=False).returncode == 0)


def write_new_state(other_client):
    other_client.create("/new").write(0, b"new")
    other_client.open("/tagged").add_tag("step-2")
    other_client.open("/fenced").restore(1, fence=True)
    other_client.remove("/removed")


def observe_new_state(client):
    files = {name: client.open(f"/{name}") for name in ["unchanged", "written", "tagged"]}
    files["written"].write(0, b"new")
    assert files["tagged"].wait_for_version("step-2") == 2
    files["tagged"].add_tag("current", replace=True)
    files["tagged"].remove_tag("draft")
    client.rename("/new", "/replaced", replace=True)
    client.rename("/moved", "/archive")
    with pytest.raises(FileNotFoundError):
        client.stat("/removed")
    return files


def is_readable(file):
    with suppress(piecelog.UnavailableError):
        return bool(read_stale(file))
    return False


@pytest.fixture(scope="module")
def outage(tmp_path_factory):
    """A client and its files, which have seen changes that the only running node has missed."""
    cluster = Cluster(tmp_path_factory.mktemp("lagging"))
    try:
        write_old_state(cluster)
        cluster.kill_node(2)
        with piecelog.connect(cluster.config) as other_client:
            write_new_state(other_client)
        client = piecelog.connect(cluster.config, TIMEOUT_SECONDS)
        files = observe_new_state(client)
    finally:
        cluster.stop()
    node_config = sorted(cluster.directory.glob("nodes/*.toml"))[2]
    with subprocess.Popen(["piecelog", "node", "run", node_config]) as node:
        try:
            wait_until(lambda: is_readable(files["unchanged"]) and is_readable(files["tagged"]))
            # Each refused call takes the whole timeout, so they run concurrently.
            with ThreadPoolExecutor(len(OUTDATED_CALLS)) as executor:
                calls = OUTDATED_CALLS.items()
                futures = {name: executor.submit(call, client, files) for name, call in calls}
                yield SimpleNamespace(
                    cluster=cluster, node=node, client=client, files=files, futures=futures
                )
        finally:
            node.kill()


def test_state_that_agrees_with_the_client_needs_no_majority(outage):
    for file in (outage.files["unchanged"], copy_by_pickle(outage.files["unchanged"])):
        assert read_stale(file) == (2, b"two")
    with piecelog.connect(outage.cluster.config, TIMEOUT_SECONDS) as new_client:
        for client in (new_client, copy_by_pickle(new_client)):
            assert read_stale(client.open("/tagged", allow_stale=True), "step-1") == (1, b"one")


def test_forked_child_refuses_outdated_answers(outage):
    def make_calls():
        names = ["written version", "moved tag", "replaced path"]
        with ThreadPoolExecutor(len(names)) as executor:
            for name in names:
                futures.append(executor.submit(OUTDATED_CALLS[name], outage.client, outage.files))
        assert [type(future.exception()) for future in futures] == [piecelog.UnavailableError] * 3

    futures = []
    run_forked(make_calls)


def test_concurrent_first_calls_of_a_forked_child_keep_its_memory(private_cluster):
    def open_concurrently():
        def open_file(_):
            barrier.wait()
            assert read_stale(client.open("/grid", allow_stale=True)) == (1, b"data")

        barrier = Barrier(256)
        with ThreadPoolExecutor(barrier.parties) as executor:
            list(executor.map(open_file, range(barrier.parties)))

    # Without node 0, every commit needs node 2, and tells it of the preceding ones in its group.
    private_cluster.kill_node(0)
    with piecelog.connect(private_cluster.config) as writer:
        writer.create("/grid").write(0, b"data")
        client = piecelog.connect(private_cluster.config)
        client.open("/grid")
        writer.create_directory("/last")
    private_cluster.kill_node(1)
    for _ in range(5):
        run_forked(open_concurrently)


@pytest.mark.parametrize("name", OUTDATED_CALLS)
def test_outdated_answer_is_refused(outage, name):
    with pytest.raises(piecelog.UnavailableError):
        outage.futures[name].result()


@pytest.mark.xfail(
    strict=True, raises=piecelog.FencedError, reason="a minority cannot order opens and restores"
)
def test_handle_opened_without_a_majority_after_a_fencing_restore_can_write(outage):
    """This test ends the outage, so it is the last."""
    file = piecelog.connect(outage.cluster.config).open("/fenced", allow_stale=True)
    outage.node.kill()
    outage.node.wait()
    outage.cluster.start()
    try:
        file.write(0, b"new")
    finally:
        outage.cluster.stop()
