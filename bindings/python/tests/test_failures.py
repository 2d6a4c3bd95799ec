"""Invalid configurations, lost majorities, restarts and expired leases."""

import multiprocessing
import os
import signal
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import fsspec
import pytest
from cluster_fixtures import Cluster, is_expired, wait_until

import piecelog


@contextmanager
def run_paused_process(target):
    """Forks `target`, which stops itself. It continues after the body, and must succeed."""
    process = multiprocessing.get_context("fork").Process(target=target)
    process.start()
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    try:
        yield
    finally:
        os.kill(process.pid, signal.SIGCONT)
    process.join()
    assert process.exitcode == 0


def test_missing_configuration_is_named(tmp_path):
    with pytest.raises(piecelog.InvalidArgumentError, match="absent.toml"):
        piecelog.connect(tmp_path / "absent.toml")


def test_wrong_token_is_denied(cluster, tmp_path):
    text = cluster.config.read_text()
    (tmp_path / "client.toml").write_text(text.replace(tomllib.loads(text)["token"], "wrong"))
    with pytest.raises(piecelog.PermissionDeniedError):
        piecelog.connect(tmp_path / "client.toml")


def test_minority_serves_stale_reads_and_refuses_writes(private_cluster):
    # Without node 0, every commit needs node 2, and tells it of the preceding ones in its group.
    private_cluster.kill_node(0)
    client = piecelog.connect(private_cluster.config)
    file = client.create("/grid")
    file.write(0, b"saved")
    file.write(5, b"-")
    client.create_directory("/last")
    private_cluster.kill_node(1)

    stale_file = piecelog.connect(private_cluster.config, timeout=1).open("/grid", allow_stale=True)
    assert stale_file.read(0, 5, allow_stale=True).data == b"saved"
    assert stale_file.read(version=1) == (1, b"saved")
    with pytest.raises(piecelog.UnavailableError):
        stale_file.read(0, 5)
    with pytest.raises(piecelog.UnavailableError):
        stale_file.write(0, b"refused")

    private_cluster.start()
    assert file.append(b"!") == (3, 6)
    assert file.read().data == b"saved-!"


def test_paused_client_replaces_its_expired_lease(private_cluster):
    file = piecelog.connect(private_cluster.config).create("/grid")
    file.set_retention(window=0, history_bytes=0)
    file.write(0, b"first")

    def write_across_pause():
        snapshot = file.pin()
        transaction = file.begin_transaction()
        transaction.write(0, bytes(3 << 20))
        os.kill(os.getpid(), signal.SIGSTOP)
        assert file.write(0, b"third") == 3
        with pytest.raises(piecelog.UnavailableError, match="lease"):
            transaction.commit()
        with pytest.raises(piecelog.VersionExpiredError):
            snapshot.read()

    with run_paused_process(write_across_pause):
        file.write(0, b"other")
        wait_until(lambda: is_expired(file, 1))
    assert file.read() == (3, b"third")


def test_error_of_a_paused_fsspec_writer_names_the_path_and_the_lease(private_cluster):
    fs = fsspec.filesystem("piecelog", config=str(private_cluster.config))
    fs.pipe_file("/existing", b"saved")

    def write_across_pause():
        writers = [fs.open(path, "wb") for path in ["/small", "/large", "/existing", "/existing"]]
        for writer in writers:
            writer.write(bytes(1 if writer.path == "/small" else 3 << 20))
        os.kill(os.getpid(), signal.SIGSTOP)
        for writer in writers[:-1]:
            with pytest.raises(piecelog.Error, match=f"'{writer.path}'.*lease"):
                writer.close()
        with pytest.raises(piecelog.Error, match="'/existing'.*lease"), writers[-1] as writer:
            writer.writelines([bytes(1 << 20)] * 100)

    with run_paused_process(write_across_pause):
        wait_until(lambda: len(fs.client.list("/")) == 1)
    assert fs.cat("/*") == {"/existing": b"saved"}


def test_stale_read_selects_a_newer_version_if_its_own_expires(tmp_path, request):
    cluster = Cluster(tmp_path / "cluster", "--nodes", "6", "--log-nodes", "3")
    request.addfinalizer(cluster.stop)
    file = piecelog.connect(cluster.config).create("/grid")
    file.set_retention(window=0, history_bytes=0)
    file.write(0, b"saved")
    for index in (3, 4, 5):
        cluster.kill_node(index)
    with ThreadPoolExecutor() as executor:
        read = executor.submit(file.read, allow_stale=True)
        for size in (6, 7, 8):
            file.truncate(size)
            wait_until(lambda: (status := file.stat()).oldest_contiguous_version == status.version)
        cluster.start()
        version, data = read.result()
    assert data == b"saved" + bytes(version - 1)


def test_failed_scan_never_reports_its_end(cluster, file):
    file.write(0, b"data")
    with piecelog.connect(cluster.config) as other_client:
        scan = other_client.pin(file.path).scan()
    file.set_retention(window=0, history_bytes=0)
    file.write(0, b"next")
    wait_until(lambda: is_expired(file, 1), timeout=120)
    for _ in range(2):
        with pytest.raises(piecelog.VersionExpiredError):
            next(scan)
