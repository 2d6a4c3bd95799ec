"""A read that cannot reach the cluster."""

import errno
import os
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest
from mount_calls import MIB, expect_error
from test_mount_lock_outages import pause_cluster

import piecelog


def test_failed_read_returns_no_short_count_and_keeps_the_position(private_cluster, start_mount):
    path = start_mount("--timeout", "2s", cluster=private_cluster).path / "grid"
    with piecelog.connect(private_cluster.config) as client:
        client.create("/grid").write(0, b"x" * 8 * MIB)
    with path.open("rb", buffering=0) as stream:
        stream.read(1)
        private_cluster.stop()
        with expect_error(errno.ETIMEDOUT):
            stream.read(4 * MIB)
        assert stream.tell() == 1


def test_failed_readahead_does_not_keep_a_closed_file_open(private_cluster, start_mount):
    mount = start_mount("--timeout", "2s", cluster=private_cluster)
    with piecelog.connect(private_cluster.config) as client:
        client.create("/grid").write(0, b"x" * 8 * MIB)
    with (mount.path / "grid").open("rb", buffering=0) as stream:
        private_cluster.stop()
        os.posix_fadvise(stream.fileno(), 4 * MIB, MIB, os.POSIX_FADV_WILLNEED)
    mount.terminate()
    assert mount.process.wait(60) == 0


def test_failed_vectored_read_returns_no_short_count(private_cluster, start_mount):
    def assert_failure(stream, offset):
        buffers = [bytearray(1), bytearray(4 * MIB)]
        with expect_error(errno.ETIMEDOUT):
            if offset is None:
                os.readv(stream.fileno(), buffers)
            else:
                os.preadv(stream.fileno(), buffers, offset)
        assert stream.tell() == 1

    path = start_mount("--timeout", "2s", cluster=private_cluster).path / "grid"
    with piecelog.connect(private_cluster.config) as client:
        client.create("/grid").truncate(8 * MIB)
    offsets = [None, -1, 0]
    with ExitStack() as stack, ThreadPoolExecutor() as executor:
        streams = [stack.enter_context(path.open("rb", buffering=0)) for _ in offsets]
        for stream in streams:
            stream.read(1)
        private_cluster.stop()
        list(executor.map(assert_failure, streams, offsets))


@pytest.mark.parametrize("mode", ["rw", "ro"])
def test_sqlite_reports_no_corruption_in_an_outage(private_cluster, start_mount, mode):
    with closing(sqlite3.connect(":memory:")) as source:
        source.execute("create table t(x)")
        source.executemany("insert into t values(zeroblob(3000))", [()] * 2000)
        source.commit()
        with piecelog.connect(private_cluster.config) as client:
            client.create("/db").write(0, source.serialize())
    path = start_mount("--timeout", "2s", cluster=private_cluster).path / "db"
    with closing(sqlite3.connect(f"file:{path}?mode={mode}", uri=True)) as connection:
        connection.executescript("begin; select * from sqlite_schema")
        with pause_cluster(private_cluster), pytest.raises(sqlite3.DatabaseError) as error:
            connection.execute("select count(*) from t")
    assert error.value.sqlite_errorname == "SQLITE_IOERR_READ"
