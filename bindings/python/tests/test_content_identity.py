"""Keys and caches of other libraries tell versions, files and clusters apart."""

import fsspec
import numpy as np
import pytest
import xarray as xr
from dask.base import tokenize

import piecelog


@pytest.fixture
def cached_fs(fs, tmp_path):
    return fsspec.filesystem("blockcache", fs=fs, cache_storage=str(tmp_path / "cache"))


def read_cached(cached_fs, path, length=-1):
    with cached_fs.open(path, block_size=8) as reader:
        return reader.read(length)


@pytest.mark.parametrize("selector", ["", "@step-*"])
def test_datasets_of_one_url_keep_their_own_versions(cluster, fs, file, selector):
    steps, url = [], f"piecelog://{file.path}{selector}"
    options = {"engine": "h5netcdf", "storage_options": {"config": str(cluster.config)}}
    for step in (1, 2, 3):
        dataset = xr.Dataset({"level": ("x", np.full(4, step))})
        fs.pipe_file(file.path, dataset.to_netcdf(engine="h5netcdf"))
        file.add_tag(f"step-{step}")
        steps.append(xr.open_dataset(url, chunks={}, **options).level)
    assert xr.concat(steps, "step").max("x").values.tolist() == [1, 2, 3]


def test_equal_file_ids_of_two_clusters_have_different_keys(private_cluster, tmp_path):
    def read_first_file(content):
        config = str(private_cluster.config)
        fs = fsspec.filesystem("piecelog", config=config, skip_instance_cache=True)
        piecelog.connect(config).create("/grid").write(0, content)
        cached_fs = fsspec.filesystem(
            "blockcache", fs=fs, cache_storage=str(tmp_path / "cache"), skip_instance_cache=True
        )
        assert read_cached(cached_fs, "/grid", 8) == content[:8]
        return fs.open("/grid")

    first = read_first_file(b"a" * 64)
    private_cluster.stop()
    private_cluster.directory.rename(tmp_path / "first")
    private_cluster.start()
    second = read_first_file(b"b" * 64)
    assert first.snapshot.file.id == second.snapshot.file.id
    assert first != second and tokenize(first) != tokenize(second)


def test_blockcache_survives_the_late_close_of_an_old_reader(cached_fs, file):
    cached_fs.check_files = True
    file.write(0, b"a" * 16)
    with cached_fs.open(file.path, block_size=8) as old_reader:
        old_reader.read(1)
        file.append(b"b" * 48)
        cached_fs.pop_from_cache(file.path)
        read_cached(cached_fs, file.path, 16)
    assert read_cached(cached_fs, file.path) == b"a" * 16 + b"b" * 48


def test_completely_cached_file_is_never_outdated(cached_fs, file):
    for content in (b"", b"a" * 20, b"b" * 20):
        file.write(0, content)
        assert [read_cached(cached_fs, file.path) for _ in range(2)] == [content] * 2


def test_blockcache_reads_a_file_that_has_grown(cached_fs, file):
    for content in (b"a" * 16, b"b" * 4096):
        file.write(0, content)
        assert read_cached(cached_fs, file.path, 8) == content[:8]
