"""The contracts of fsspec file objects on which other libraries rely."""

import io
import random
import subprocess
import sys

import fsspec
import h5py
import numpy as np
import pandas as pd
import pytest
import xarray as xr

FORKING_SCRIPT = """
import os, sys, fsspec

def fork_and_exit():
    if os.fork() == 0:
        sys.exit()
    assert os.wait()[1] == 0

writer = fsspec.filesystem("piecelog").open(*sys.argv[1:])
writer.write(b"data" if "b" in sys.argv[2] else "data")
fork_and_exit()
with writer:
    fork_and_exit()
"""


@pytest.mark.parametrize("mode", ["wb", "w"])
def test_exit_of_a_forked_child_does_not_affect_a_writer(cluster, fs, directory, mode):
    command = [sys.executable, "-c", FORKING_SCRIPT, f"{directory}/new", mode]
    subprocess.run(command, env=cluster.get_environment(), check=True)
    assert fs.client.open(f"{directory}/new").read() == (1, b"data")


@pytest.fixture
def create_cached_fs(fs, tmp_path):
    return lambda **options: fsspec.filesystem(
        "blockcache", fs=fs, cache_storage=str(tmp_path), skip_instance_cache=True, **options
    )


@pytest.mark.parametrize("check_files", [False, True])
def test_blockcache_gives_each_handle_one_version(create_cached_fs, file, check_files):
    cached_fs = create_cached_fs(check_files=check_files)
    file.write(0, b"a" * 64)
    with cached_fs.open(file.path, block_size=8) as old_reader:
        assert old_reader.read(4) == b"aaaa"
        file.write(0, b"b" * 64)
        for length in (12, 20, 64, 64):
            with cached_fs.open(file.path, block_size=8) as new_reader:
                assert new_reader.read(4) + new_reader.read(length - 4) == b"b" * length
            assert old_reader.read(6) == b"a" * 6
        old_reader.seek(0)
        assert old_reader.read() == b"a" * 64


def test_blockcache_follows_a_tag_that_returns_to_a_cached_version(create_cached_fs, file):
    cached_fs = create_cached_fs()
    for version in (1, 2):
        file.write(0, bytes([version]) * 64)
    for version in (1, 2, 1, 1, 2, 2, 1):
        file.add_tag("current", version, replace=True)
        with cached_fs.open(f"{file.path}@current", block_size=8) as reader:
            assert reader.read(4) == bytes([version]) * 4


def test_blockcache_stores_large_reads(create_cached_fs, file):
    file.write(0, b"a" * 64)
    for expected_miss_count in (4, 0):
        with create_cached_fs().open(file.path, block_size=8) as reader:
            assert (reader.read(32), reader.cache.miss_count) == (b"a" * 32, expected_miss_count)


def test_appending_writer_starts_at_the_end(fs, file):
    file.write(0, b"old")
    with fs.open(file.path, "ab") as writer:
        assert (writer.tell(), writer.write(b"new"), writer.tell()) == (3, 3, 6)
        writer.seek(2)
        with pytest.raises(io.UnsupportedOperation):
            writer.write(b"!")
    assert file.read() == (2, b"oldnew")


def test_appended_text_has_no_second_byte_order_mark(fs, file):
    for text in ("one", "two"):
        with fs.open(file.path, "a", encoding="utf-16") as writer:
            writer.write(text)
    assert file.read().data == "onetwo".encode("utf-16")


def test_pandas_writes_to_a_text_file(fs, file):
    with fs.open(file.path, "w") as writer:
        pd.DataFrame({"step": [1]}).to_csv(writer, index=False)
    assert file.read() == (1, b"step\n1\n")


def test_info_has_the_commit_time_of_its_version(fs, file, directory):
    file.write(0, b"one")
    info = fs.info(file.path)
    assert info["mtime"] == file.list_versions()[0].commit_time
    assert fs.ls(directory) == [info]
    with fs.open(file.path) as reader:
        file.write(0, b"three")
        assert reader.info() == info


@pytest.mark.parametrize(("name", "expected_version"), [("new", 1), ("grid", 2)])
def test_writer_behaves_like_a_local_file(fs, file, directory, name, expected_version):
    file.write(0, b"old" * 1000)
    generator, model = random.Random(1), bytearray(3 << 20)
    with fs.open(f"{directory}/{name}", "w+b") as writer:
        model[:] = generator.randbytes(len(model))
        writer.write(model)
        for operation in generator.choices(["read", "write", "truncate"], k=100):
            offset, length = (3 << 20) + generator.randint(-200, 200), generator.randint(1, 100)
            writer.seek(offset)
            if operation == "read":
                assert writer.read(length) == model[offset : offset + length]
                continue
            model += bytes(max(offset - len(model), 0))
            if operation == "write":
                model[offset : offset + length] = data = generator.randbytes(length)
                writer.write(data)
            else:
                del model[writer.truncate() :]
            assert writer.seek(0, io.SEEK_END) == len(model)
        assert fs.cat(f"{directory}/*") == {file.path: b"old" * 1000}
    assert writer.version == expected_version
    assert fs.client.open(writer.path).read() == (expected_version, model)
    assert {entry.name for entry in fs.client.list(directory)} == {"grid", name}


def test_h5py_updates_chunks_that_it_has_written(fs, file):
    expected = np.arange(64 * 64).reshape(64, 64)
    with fs.open(file.path, "wb") as writer, h5py.File(writer, "w", rdcc_nbytes=0) as output:
        dataset = output.create_dataset("x", (64, 64), int, chunks=(32, 32), compression="gzip")
        for row in range(0, 64, 16):
            dataset[row : row + 16] = expected[row : row + 16]
    with fs.open(f"{file.path}@1") as reader, h5py.File(reader) as result:
        np.testing.assert_array_equal(result["x"], expected)


def test_xarray_writes_a_file_and_reads_a_tag_pattern(cluster, fs, directory, monkeypatch):
    monkeypatch.setitem(fsspec.config.conf, "piecelog", {"config": str(cluster.config)})
    expected = xr.Dataset({"temperature": ("x", np.arange(100.0))})
    with fs.open(f"{directory}/grid.nc", "wb") as writer:
        expected.to_netcdf(writer, engine="h5netcdf")
    assert fs.client.open(f"{directory}/grid.nc").add_tag("step-1") == 1
    with xr.open_dataset(f"piecelog://{directory}/grid.nc@step-*", engine="h5netcdf") as actual:
        xr.testing.assert_identical(actual, expected)


@pytest.mark.parametrize("compression", [None, "gzip", "zip"])
def test_pandas_publishes_a_url_only_if_it_succeeds(cluster, fs, file, compression):
    file.write(0, b"old")
    url, storage_options = f"piecelog://{file.path}", {"config": str(cluster.config)}
    options = {"compression": compression, "storage_options": storage_options}
    frame = pd.DataFrame({"name": ["Oslo"] * 10_000 + ["Troms\xf8"]})
    try:
        frame.to_csv(url, encoding="ascii", index=False, **options)
    except UnicodeEncodeError:
        assert fs.cat_file(file.path) == b"old"
        # An exception that is already being handled must not discard the file.
        frame.to_csv(url, index=False, **options)
    else:
        pytest.fail("to_csv did not fail")
    assert pd.read_csv(url, **options).equals(frame)
