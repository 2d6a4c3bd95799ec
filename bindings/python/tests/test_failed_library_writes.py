"""A library that fails while it writes a file leaves the previous version in place."""

import gc
import gzip
import io
from contextlib import suppress

import dask.array
import fsspec
import h5netcdf
import numpy as np
import pandas as pd
import pyarrow.parquet
import pytest
import xarray


class InputError(Exception):
    pass


class Value:
    """Calls `read_input` when a library serializes it."""

    def __init__(self, read_input):
        self.read_input = read_input

    def __reduce__(self):
        return int, (self.read_input(1),)

    def __str__(self):
        return self.read_input("1")


def write_parquet(fs, path, read_input):
    table = pyarrow.table({"value": np.ones(1000)})
    with pyarrow.parquet.ParquetWriter(path, table.schema, filesystem=fs) as writer:
        writer.write_table(table)
        writer.write_table(read_input(table))


def write_arrow_stream(fs, path, read_input):
    with pyarrow.PythonFile(fs.open(path, "wb"), "w") as stream:
        stream.write(b"first")
        stream.write(read_input(b"second"))


def write_pickle(fs, path, read_input):
    content = [bytes(1 << 20), Value(read_input)]
    pd.to_pickle(content, f"piecelog://{path}", storage_options=fs.storage_options)


def write_compressed_csv(fs, path, read_input):
    frame = pd.DataFrame({"value": [1, Value(read_input)]})
    frame.to_csv(f"piecelog://{path}", compression="gzip", storage_options=fs.storage_options)


def write_dataset(fs, path, read_input):
    values = dask.array.ones(8, chunks=2).map_blocks(read_input, meta=np.ones(0))
    file = fs.open(path, "wb")
    try:
        xarray.Dataset({"value": ("x", values)}).to_netcdf(file, engine="h5netcdf")
    finally:
        file.close()


def write_netcdf(fs, path, read_input):
    with fsspec.core.OpenFile(fs, path, "wb") as file, h5netcdf.File(file, "w") as dataset:
        dataset.dimensions = {"x": 8}
        dataset.create_variable("value", ("x",), float)[:] = read_input(np.ones(8))


def write_gzip_text(fs, path, read_input):
    with io.BufferedWriter(fs.open(path, "wb")) as file, gzip.open(file, "wt") as stream:
        stream.write("first")
        stream.write(read_input("second"))


def write_archive(fs, path, read_input):
    archive = fsspec.filesystem("zip", fo=fs.open(path, "wb"), mode="w")
    try:
        archive.pipe_file("first", b"1")
        archive.pipe_file("second", read_input(b"2"))
    finally:
        archive.close()
        archive.fo.close()


@pytest.mark.parametrize(
    "write_file",
    [
        write_parquet,
        write_arrow_stream,
        write_pickle,
        write_compressed_csv,
        write_dataset,
        write_netcdf,
        write_gzip_text,
        write_archive,
    ],
)
def test_only_a_successful_write_replaces_the_file(fs, file, write_file):
    def fail_to_read(_):
        raise InputError

    file.write(0, b"good")
    with pytest.raises(InputError):
        write_file(fs, file.path, fail_to_read)
    assert file.read() == (1, b"good")
    write_file(fs, file.path, lambda value: value)
    assert file.stat().version == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a finalizer sees no exception")
def test_abandoned_parquet_writer_commits_nothing(fs, file):
    def write_file():
        table = pyarrow.table({"value": [1]})
        writer = pyarrow.parquet.ParquetWriter(file.path, table.schema, filesystem=fs)
        writer.write_table(table)
        raise InputError

    with suppress(InputError):
        write_file()
    gc.collect()
    assert file.stat().version == 0
