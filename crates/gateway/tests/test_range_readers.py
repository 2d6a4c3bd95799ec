"""Real range readers get one version of a file that is being overwritten."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

import aiohttp
import fsspec
import netCDF4
import numpy
import pytest
import xarray

SHAPE = (8, 181, 360)


def encode_dataset(local_path, value):
    with netCDF4.Dataset(local_path, "w") as dataset:
        dimensions = [
            dataset.createDimension(name, size) for name, size in zip("zyx", SHAPE, strict=True)
        ]
        dataset.createVariable("temperature", "f4", dimensions, chunksizes=(1, 181, 90))[:] = value
    return local_path.read_bytes()


@pytest.fixture
def overwritten_contents(file, tmp_path):
    """Overwrites `file` continually. Version v has the content at index v % 5."""

    def overwrite_file():
        for version in itertools.takewhile(lambda _: not stop.wait(0.02), range(2, 2000)):
            assert file.write(0, contents[version % 5]) == version

    contents = [encode_dataset(tmp_path / "local.nc", value) for value in range(5)]
    file.set_retention(0, 0)
    file.write(0, contents[1])
    stop = threading.Event()
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(overwrite_file)
        yield contents
        stop.set()
        writer.result()


def wait_for_overwrite(file):
    file.wait_for_version(file.stat().version + 1, timeout=60)


@pytest.mark.usefixtures("overwritten_contents")
def test_netcdf_reads_one_version(gateway, file, path):
    for _ in range(3):
        signed = gateway.get_json(f"/api/sign{path}")
        with netCDF4.Dataset(signed["url"] + "#mode=bytes") as dataset:
            for level in range(SHAPE[0]):
                wait_for_overwrite(file)
                assert numpy.all(dataset["temperature"][level] == signed["version"] % 5)


@pytest.fixture
def file_system(gateway):
    return fsspec.filesystem("http", headers=gateway.headers, cache_type="none")


@pytest.fixture
def mutable_url(gateway, path):
    return f"{gateway.url}/files{path}"


@pytest.fixture(params=["signed", "resolved"])
def open_immutable_url(request, gateway, file_system, path, mutable_url):
    def open_signed_url():
        url = gateway.get_json(f"/api/sign{path}")["url"]
        return fsspec.filesystem("http").open(url, cache_type="none")

    def open_resolved_url():
        return file_system.open(file_system.info(mutable_url)["url"])

    return open_signed_url if request.param == "signed" else open_resolved_url


def expect_conflict():
    """fsspec reports only the status line, so that must name the remedy."""
    return pytest.raises(aiohttp.ClientResponseError, match=r'409.*fs\.info\(url\)\["url"\]')


def test_each_fsspec_reader_gets_the_version_at_its_start(
    open_immutable_url, file, overwritten_contents
):
    for _ in range(3):
        min_version, chunks = file.stat().version, []
        with open_immutable_url() as reader:
            versions = range(min_version, file.stat().version + 1)
            while chunk := reader.read(100_000):
                chunks.append(chunk)
                wait_for_overwrite(file)
        assert len(chunks) > 20
        assert overwritten_contents.index(b"".join(chunks)) in [version % 5 for version in versions]


@pytest.mark.usefixtures("overwritten_contents")
def test_xarray_reads_one_version_through_fsspec(open_immutable_url, file):
    for _ in range(2):
        values = set()
        with (
            open_immutable_url() as reader,
            xarray.open_dataset(reader, engine="h5netcdf") as dataset,
        ):
            for level in range(SHAPE[0]):
                wait_for_overwrite(file)
                values.update(numpy.unique(dataset.temperature[level]))
        assert len(values) == 1


def test_fsspec_reader_keeps_its_version_after_a_reconnection(
    open_immutable_url, restart_gateway, file
):
    file.write(0, b"old content")
    with open_immutable_url() as reader:
        assert reader.read(4) == b"old "
        restart_gateway()
        file.write(0, b"NEW CONTENT")
        assert open_immutable_url().read(3) == b"NEW"
        assert reader.read(7) == b"content"


@pytest.mark.parametrize("query", ["", "?version=1", "?version=step-*"])
def test_fsspec_resolves_every_mutable_url(gateway, file_system, client, directory, query):
    path = f"{directory}/münchen 50%25 +#?.nc"
    url, contents, readers = f"{gateway.url}/files{quote(path)}{query}", [b"old", b"NEW"], []
    for content in contents:
        file = client.create(path)
        file.write(0, content)
        file.add_tag("step-1")
        readers.append(file_system.open(file_system.info(url)["url"]))
        client.remove(path)
    assert [reader.read(3) for reader in readers] == contents


def test_fsspec_reader_of_a_mutable_url_fails_at_its_first_range(file_system, file, mutable_url):
    file.write(0, b"content")
    with file_system.open(mutable_url) as reader, expect_conflict():
        reader.read(3)
    with file_system.open(mutable_url) as reader, expect_conflict():
        xarray.open_dataset(reader, engine="h5netcdf")


def test_fsspec_streams_one_version_of_a_mutable_url(file_system, file, mutable_url, tmp_path):
    file.write(0, b"old content")
    with file_system.open(mutable_url, block_size=0) as reader:
        assert reader.read(4) == b"old "
        file.write(0, b"NEW CONTENT")
        assert reader.read() == b"content"
    file_system.get_file(mutable_url, tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == b"NEW CONTENT"


def test_new_fsspec_read_gets_no_superseded_version(file_system, file, mutable_url):
    """Neither read sends `HEAD`, and both use the connection of the first reader's `HEAD`."""
    file.write(0, b"old content")
    file_system.open(mutable_url).close()
    file.write(0, b"NEW CONTENT")
    with expect_conflict():
        file_system.open(mutable_url, size=11).read(3)
    with expect_conflict():
        file_system.cat_file(mutable_url, 0, 3)
