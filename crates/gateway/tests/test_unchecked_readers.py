"""Readers that check neither the status nor the ETag get an error instead of wrong bytes."""

import re
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import aiohttp
import fsspec
import netCDF4
import numpy
import pytest
import requests
from cluster_fixtures import wait_until
from urllib3.util import SKIP_HEADER


def write_netcdf3_indexes(file, tmp_path):
    with netCDF4.Dataset(tmp_path / "local.nc", "w", format="NETCDF3_64BIT_DATA") as dataset:
        dimension = dataset.createDimension("x", 300_000)
        dataset.createVariable("index", "f4", [dimension])[:] = numpy.arange(dimension.size)
    file.write(0, (tmp_path / "local.nc").read_bytes())


def test_netcdf3_reader_gets_no_error_body_as_values(cluster, gateway, file, path, tmp_path):
    write_netcdf3_indexes(file, tmp_path)
    token = cluster.run_command("token", "create", "netcdf", "--role", "reader")
    signed = gateway.send_request(f"/api/sign{path}", {"Authorization": f"Bearer {token}"}).json()
    with netCDF4.Dataset(signed["url"] + "#mode=bytes") as dataset:
        assert dataset["index"][-1] == 299_999
        cluster.run_command("token", "revoke", "netcdf")
        wait_until(lambda: not requests.get(signed["url"], headers={"Range": "bytes=0-0"}).ok)
        with pytest.raises(RuntimeError, match="NetCDF"):
            dataset["index"][200_000]
    # A proxy has added Accept-Encoding.
    with pytest.raises(requests.exceptions.ChunkedEncodingError):
        requests.get(signed["url"], headers={"Range": "bytes=0-0", "User-Agent": SKIP_HEADER})


FSSPEC_HEADERS = [{}, {"User-Agent": "curl/8.0"}, dict(requests.utils.default_headers())]


@pytest.mark.parametrize("headers", FSSPEC_HEADERS)
def test_fsspec_with_the_headers_of_another_client_mixes_no_versions(gateway, file, path, headers):
    file_system = fsspec.filesystem("http", headers=gateway.headers | headers)
    file.write(0, b"old content")
    with file_system.open(f"{gateway.url}/files{path}", block_size=4, cache_type="none") as reader:
        with pytest.raises(aiohttp.ClientResponseError, match="409"):
            reader.read(3)
        assert reader.read() == b"old content"
        file.write(0, b"NEW CONTENT")
        reader.seek(0)
        assert (reader.read(3), reader.read()) == (b"old", b" content")


@pytest.mark.parametrize("headers", FSSPEC_HEADERS)
def test_fsspec_gets_each_whole_version(gateway, file, path, headers):
    file_system = fsspec.filesystem("http", headers=gateway.headers | headers)
    for content in [b"1", b"2", b"3"]:
        file.write(0, content)
        assert file_system.cat_file(f"{gateway.url}/files{path}") == content


@pytest.fixture
def proxy_url(gateway):
    """Like nginx with a cache, this proxy fetches the whole file, and cuts the range out of a
    response that states its length."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            headers = {name: value for name, value in self.headers.items() if name != "Range"}
            response = gateway.send_request(self.path, headers, allow_redirects=False)
            status, body = response.status_code, response.content
            has_length = "Content-Length" in response.headers
            if status == 200 and has_length and "Range" in self.headers:
                first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
                status, body = 206, body[first : last + 1]
            self.send_response(status)
            self.send_header("Location", response.headers.get("Location", ""))
            if has_length or status != 200:
                self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            if self.command == "GET":
                self.wfile.write(body)

        def do_HEAD(self):
            self.do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_fsspec_mixes_no_versions_behind_a_caching_proxy(gateway, proxy_url, file, path):
    file_system = fsspec.filesystem("http", headers=gateway.headers, cache_type="none")
    file.write(0, b"old content")
    signed_url = gateway.get_json(f"/api/sign{path}")["url"].replace(gateway.url, proxy_url)
    with file_system.open(f"{proxy_url}/files{path}") as reader:
        assert reader.read(4) == b"old "
        file.write(0, b"NEW CONTENT")
        assert reader.read(7) == b"content"
    assert file_system.cat_file(signed_url, 4, 11) == b"content"


def test_other_client_mixes_no_versions_behind_a_caching_proxy(gateway, proxy_url, file, path):
    def read_range(byte_range):
        headers = {**gateway.headers, "Range": f"bytes={byte_range}"}
        response = requests.get(f"{proxy_url}/files{path}", headers=headers)
        return response.status_code, response.text

    file.write(0, b"old content")
    assert read_range("0-3") == (200, "old content")
    file.write(0, b"NEW CONTENT")
    assert read_range("4-10") == (200, "NEW CONTENT")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="netCDF-C ignores the HTTP status")
def test_netcdf3_reader_gets_no_error_page_of_a_proxy_as_values(
    gateway, proxy_url, file, path, tmp_path, monkeypatch
):
    write_netcdf3_indexes(file, tmp_path)
    signed_url = gateway.get_json(f"/api/sign{path}")["url"].replace(gateway.url, proxy_url)
    with netCDF4.Dataset(signed_url + "#mode=bytes") as dataset:
        dataset.set_auto_mask(False)
        error_page = SimpleNamespace(status_code=502, content=b"Bad Gateway", headers={})
        monkeypatch.setattr(gateway, "send_request", lambda *_, **__: error_page)
        with suppress(RuntimeError):
            assert list(dataset["index"][200_000:200_100]) == list(range(200_000, 200_100))
