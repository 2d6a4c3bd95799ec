"""The data that readers of one version share."""

import errno
import os

import pytest

import piecelog

FILE_BYTES = 8 << 20


def read_directly(stream):
    """Make the same requests in every descriptor, without the kernel's readahead."""
    return b"".join(iter(lambda: stream.read(256 << 10), b""))


def open_direct(path):
    return open(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb", buffering=0)


@pytest.mark.parametrize("cache_bytes", [2 * FILE_BYTES, FILE_BYTES // 2])
def test_second_reader_needs_no_cluster_if_the_file_fits(private_cluster, start_mount, cache_bytes):
    content = os.urandom(FILE_BYTES)
    with piecelog.connect(private_cluster.config) as client:
        client.create("/grid").write(0, content)
    options = ["--cache-size", str(cache_bytes), "--timeout", "5s"]
    path = start_mount(*options, cluster=private_cluster).path / "grid"
    with open_direct(path) as first, open_direct(path) as second:
        assert read_directly(first) == content
        private_cluster.stop()
        if cache_bytes > FILE_BYTES:
            assert read_directly(second) == content
            return
        with pytest.raises(OSError) as error:
            read_directly(second)
        assert error.value.errno == errno.EIO
        private_cluster.start()
        assert read_directly(second) == content


def test_versions_and_files_of_one_size_share_nothing(path, client, directory):
    contents = {}
    for name in ("a", "b"):
        file = client.create(f"{directory}/{name}")
        for _ in range(2):
            content = os.urandom(3_000_001)
            contents[f"{name}@{file.write(0, content)}"] = content
    for name, content in [*contents.items()] * 2:
        assert path.with_name(name).read_bytes() == content
