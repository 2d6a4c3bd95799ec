"""Reads the classic NetCDF formats CDF-1, CDF-2 and CDF-5 on demand.

xarray's `scipy` engine would load a whole file object into memory, and lacks CDF-5, which PnetCDF
writes for large grids.
"""

from __future__ import annotations

import math
from dataclasses import dataclass
from typing import Any

import numpy as np
import xarray
from xarray.backends import AbstractDataStore, BackendArray
from xarray.core import indexing

import piecelog

HEADER_READ_BYTES = 64 << 10
# Indexed by `nc_type` - 1.
TYPE_CODES = ["i1", "S1", ">i2", ">i4", ">f4", ">f8", "u1", ">u2", ">u4", ">i8", ">u8"]


class _HeaderReader:
    def __init__(self, snapshot: piecelog.Snapshot) -> None:
        self.snapshot, self.data, self.offset = snapshot, b"", 0
        version = self.read_bytes(4)[3]
        if version not in (1, 2, 5):
            raise self.describe_error(f"the unknown format version {version}")
        self.count_bytes = 8 if version == 5 else 4
        self.offset_bytes = 4 if version == 1 else 8

    def describe_error(self, cause: str) -> piecelog.InvalidArgumentError:
        return piecelog.InvalidArgumentError(
            f"the NetCDF header of {self.snapshot.file.path} has {cause}"
        )

    def read_bytes(self, length: int) -> bytes:
        """Also skip the padding to a multiple of 4 bytes."""
        start, self.offset = self.offset, self.offset + length + -length % 4
        if self.offset > self.snapshot.size:
            raise self.describe_error(f"a field beyond the file size {self.snapshot.size}")
        if self.offset > len(self.data):
            self.data += self.snapshot.read(len(self.data), self.offset + HEADER_READ_BYTES)
        return self.data[start : start + length]

    def read_count(self) -> int:
        return int.from_bytes(self.read_bytes(self.count_bytes))

    def read_name(self) -> str:
        return self.read_bytes(self.read_count()).decode()

    def read_list_indexes(self) -> range:
        self.read_bytes(4)
        return range(self.read_count())

    def read_type(self) -> np.dtype[Any]:
        number = int.from_bytes(self.read_bytes(4))
        if not 1 <= number <= len(TYPE_CODES):
            raise self.describe_error(f"the unknown type {number}")
        return np.dtype(TYPE_CODES[number - 1])

    def read_attributes(self) -> dict[str, Any]:
        attributes: dict[str, Any] = {}
        for _ in self.read_list_indexes():
            name, dtype = self.read_name(), self.read_type()
            data = self.read_bytes(self.read_count() * dtype.itemsize)
            if dtype.kind != "S":
                values = np.frombuffer(data, dtype).astype(dtype.newbyteorder("="))
                attributes[name] = values[0] if len(values) == 1 else values
            elif name == "_FillValue":
                attributes[name] = data
            else:
                attributes[name] = data.rstrip(b"\0").decode(errors="replace")
        return attributes


@dataclass
class _StoredArray(BackendArray):
    # The finalizer of the reader closes its snapshot.
    reader: Any
    stored_dtype: np.dtype[Any]
    dtype: np.dtype[Any]
    shape: tuple[int, ...]
    offset: int
    # The distance between the indexes of each axis, in bytes.
    strides: list[int]

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        support = indexing.IndexingSupport.BASIC
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._read_values)

    def _read_values(self, key: tuple[Any, ...]) -> Any:
        selections = [range(size)[item] for size, item in zip(self.shape, key, strict=True)]
        shape = [len(item) for item in selections if isinstance(item, range)]
        axes = [item if isinstance(item, range) else range(item, item + 1) for item in selections]
        offsets, row_bytes = np.array([self.offset]), self.dtype.itemsize
        for axis, stride in zip(reversed(axes), reversed(self.strides), strict=True):
            if len(offsets) == 1 and axis.step * stride == row_bytes:
                offsets, row_bytes = offsets + axis.start * stride, row_bytes * len(axis)
            else:
                distances = np.arange(axis.start, axis.stop, axis.step) * stride
                offsets = np.add.outer(distances, offsets).ravel()
        snapshot = self.reader.snapshot
        data = b"".join(snapshot.readv((offset, row_bytes) for offset in offsets.tolist()))
        if len(data) < len(offsets) * row_bytes:
            raise piecelog.InvalidArgumentError(
                f"version {snapshot.version} of {snapshot.file.path} ends before the data "
                "that its NetCDF header describes"
            )
        return np.frombuffer(data, self.stored_dtype).astype(self.dtype).reshape(shape)


class ClassicStore(AbstractDataStore):
    def __init__(self, reader: Any) -> None:
        header = _HeaderReader(reader.snapshot)
        record_count = header.read_count()
        dimensions = [(header.read_name(), header.read_count()) for _ in header.read_list_indexes()]
        self._unlimited_dimensions = {name for name, size in dimensions if size == 0}
        self._attributes = header.read_attributes()
        self._variables, record_arrays = {}, []
        for _ in header.read_list_indexes():
            name = header.read_name()
            axes = [dimensions[header.read_count()] for _ in range(header.read_count())]
            attributes, dtype = header.read_attributes(), header.read_type()
            # The stored size is wrong from 4 GiB.
            header.read_count()
            offset = int.from_bytes(header.read_bytes(header.offset_bytes))
            shape = tuple(size or record_count for _, size in axes)
            strides = [math.prod(shape[axis + 1 :]) * dtype.itemsize for axis in range(len(shape))]
            array = _StoredArray(reader, dtype, dtype.newbyteorder("="), shape, offset, strides)
            if axes and axes[0][1] == 0:
                record_arrays.append(array)
            data = indexing.LazilyIndexedArray(array)
            self._variables[name] = xarray.Variable([axis[0] for axis in axes], data, attributes)
        # Records are interleaved, and padded unless they have only one variable.
        if len(record_arrays) > 1:
            record_bytes = sum(array.strides[0] + -array.strides[0] % 4 for array in record_arrays)
            for array in record_arrays:
                array.strides[0] = record_bytes

    def get_variables(self) -> dict[str, xarray.Variable]:
        return self._variables

    def get_attrs(self) -> dict[str, Any]:
        return self._attributes

    def get_encoding(self) -> dict[str, Any]:
        return {"unlimited_dims": self._unlimited_dimensions}
