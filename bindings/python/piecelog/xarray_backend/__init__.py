"""The xarray engine that opens `piecelog://` URLs. It reads one version, and only what is indexed."""

from __future__ import annotations

from collections.abc import Callable, Iterable
from contextlib import ExitStack
from functools import partial
from typing import Any

import xarray
from xarray.backends import BackendEntrypoint, list_engines

from piecelog.errors import InvalidArgumentError
from piecelog.xarray_backend.netcdf3 import ClassicStore

HDF5_SIGNATURE = b"\x89HDF"


def is_store_url(source: object) -> bool:
    return isinstance(source, str) and source.startswith("piecelog://")


class PiecelogBackend(BackendEntrypoint):
    description = "Open one version of a NetCDF or GRIB file in piecelog"
    open_dataset_parameters = (
        "filename_or_obj",
        "drop_variables",
        "mask_and_scale",
        "decode_times",
        "decode_timedelta",
        "use_cftime",
        "concat_characters",
        "decode_coords",
    )

    def guess_can_open(self, filename_or_obj: Any) -> bool:
        return is_store_url(filename_or_obj) and not filename_or_obj.rstrip("/").endswith(".zarr")

    def open_dataset(
        self,
        filename_or_obj: Any,
        *,
        drop_variables: str | Iterable[str] | None = None,
        storage_options: dict[str, Any] | None = None,
        **options: Any,
    ) -> xarray.Dataset:
        # xarray loads every engine, also in a program that lacks the optional fsspec.
        import fsspec

        fs, path = fsspec.url_to_fs(filename_or_obj, **(storage_options or {}))
        with ExitStack() as stack:
            reader = stack.enter_context(fs.open(path))
            engine, source = _select_engine(reader, filename_or_obj)
            dataset = engine.open_dataset(source, drop_variables=drop_variables, **options)
            stack.pop_all()
        dataset.set_close(partial(_close_dataset, dataset._close, reader))
        return dataset


def _close_dataset(close_engine: Callable[[], None] | None, reader: Any) -> None:
    with reader:
        if close_engine:
            close_engine()


def _select_engine(reader: Any, url: str) -> tuple[BackendEntrypoint, Any]:
    """Return the engine for the content of `reader`, and the object that this engine opens."""
    prefix = reader.snapshot.read(0, 1024)
    if prefix.startswith(b"CDF"):
        return _get_engine("store"), ClassicStore(reader)
    # HDF5 may follow a user block, and GRIB the header of a bulletin.
    if prefix.startswith(HDF5_SIGNATURE) or prefix.startswith(HDF5_SIGNATURE, 512):
        return _get_engine("h5netcdf"), reader
    if b"GRIB" in prefix:
        engine = _get_engine("cfgrib")
        from piecelog.xarray_backend.grib import MessageList

        return engine, MessageList(reader)
    raise InvalidArgumentError(f"{url} is neither NetCDF nor GRIB: it begins with {prefix[:8]!r}")


def _get_engine(name: str) -> BackendEntrypoint:
    if name not in list_engines():
        raise ModuleNotFoundError(f"the format of this file needs the package {name}", name=name)
    return list_engines()[name]


def _ask_this_engine_first() -> None:
    """Other engines claim every URL or its extension, although they cannot open this kind."""
    plugins: Any = xarray.backends.plugins
    sort_backends = plugins.sort_backends
    plugins.sort_backends = lambda engines: {"piecelog": PiecelogBackend} | sort_backends(engines)


_ask_this_engine_first()
