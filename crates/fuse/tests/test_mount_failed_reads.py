"""A read of a pinned version that cannot reach the cluster."""

import errno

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
