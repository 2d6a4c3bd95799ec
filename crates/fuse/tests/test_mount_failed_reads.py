"""A read of a pinned version that cannot reach the cluster."""

import errno
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from mount_calls import MIB, expect_error

import piecelog


def test_failed_read_returns_no_short_count_and_keeps_the_position(private_cluster, start_mount):
    path = start_mount("--timeout", "2s", cluster=private_cluster).path / "grid"
    with piecelog.connect(private_cluster.config) as client:
        client.create("/grid").write(0, b"x" * 8 * MIB)
    with path.open("rb", buffering=0) as stream:
        stream.read(1)
        private_cluster.stop()
        with expect_error(errno.EIO):
            stream.read(4 * MIB)
        assert stream.tell() == 1


def test_failed_vectored_read_returns_no_short_count(private_cluster, start_mount):
    def assert_failure(stream, offset):
        buffers = [bytearray(1), bytearray(4 * MIB)]
        with expect_error(errno.EIO):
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
