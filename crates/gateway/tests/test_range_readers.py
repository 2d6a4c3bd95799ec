"""Real range readers get one version of a file that is being overwritten."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import aiohttp
import fsspec
import netCDF4
import numpy
import pytest
from cluster_fixtures import wait_until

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


@pytest.mark.parametrize("is_signed", [False, True])
def test_fsspec_reads_one_version(gateway, file, path, overwritten_contents, is_signed):
    if is_signed:
        url, headers = gateway.get_json(f"/api/sign{path}")["url"], {}
    else:
        url, headers = f"{gateway.url}/files{path}", gateway.headers
    chunks = []
    with fsspec.filesystem("http", headers=headers).open(url, cache_type="none") as reader:
        while chunk := reader.read(100_000):
            chunks.append(chunk)
            wait_for_overwrite(file)
    assert len(chunks) > 20 and b"".join(chunks) in overwritten_contents


def test_fsspec_gets_an_error_instead_of_mixed_versions(gateway, file, path):
    file_system, url = (
        fsspec.filesystem("http", headers=gateway.headers),
        f"{gateway.url}/files{path}",
    )
    file.write(0, b"old content")
    with file_system.open(url, cache_type="none") as reader:
        assert reader.read(3) == b"old"
        file.write(0, b"NEW CONTENT")
        file_system.open(url).close()
        with pytest.raises(aiohttp.ClientResponseError, match="409"):
            reader.read(3)


def test_new_fsspec_read_gets_no_superseded_version(gateway, file, path):
    file_system = fsspec.filesystem("http", headers=gateway.headers)
    url = f"{gateway.url}/files{path}"
    file.write(0, b"old content")
    file_system.open(url).close()
    file.write(0, b"NEW CONTENT")
    with pytest.raises(aiohttp.ClientResponseError, match="409"):
        file_system.cat_file(url, 0, 3)


def test_fsspec_client_that_sends_no_head_gets_no_version_of_another(gateway, file, path):
    first, second = (
        fsspec.filesystem("http", headers=gateway.headers, skip_instance_cache=True)
        for _ in range(2)
    )
    url = f"{gateway.url}/files{path}"
    file.write(0, b"old content")
    with first.open(url, cache_type="none") as reader:
        file.write(0, b"NEW CONTENT")
        with pytest.raises(aiohttp.ClientResponseError, match="409"):
            second.open(url, size=11).read(3)
        assert reader.read(3) == b"old"


def test_fsspec_keeps_a_superseded_version_only_for_the_pin_duration(
    start_gateway, cluster, file, path
):
    gateway = start_gateway(cluster, "--pin-duration", "1s")
    file_system = fsspec.filesystem("http", headers=gateway.headers)
    file.write(0, b"old")
    with file_system.open(f"{gateway.url}/files{path}", cache_type="none") as reader:
        file.write(0, b"NEW")
        with pytest.raises(aiohttp.ClientResponseError, match="409"):
            wait_until(lambda: (reader.seek(0), reader.read(3)) != (0, b"old"))
