"""Objects that share a cache directory or a connection do not disturb each other."""

import os
import pickle

import fsspec
import pytest


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
def test_blockcache_stores_only_file_content_in_a_shared_cache_file(fs, file, tmp_path, protocol):
    file.write(0, b"forecast")
    options = {"fs": fs, "cache_storage": str(tmp_path)}
    with fsspec.filesystem("blockcache", **options).open(file.path) as reader:
        assert reader.read() == b"forecast"
    assert fsspec.filesystem(protocol, **options).cat(file.path) == b"forecast"


def test_unpickled_clients_share_file_descriptors(client, file):
    initial_count = len(os.listdir("/proc/self/fd"))
    snapshots = [pickle.loads(pickle.dumps(client)).pin(file.path) for _ in range(50)]
    assert len(os.listdir("/proc/self/fd")) - initial_count < len(snapshots)
