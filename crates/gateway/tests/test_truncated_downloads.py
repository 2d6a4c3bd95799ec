"""A download of a mutable URL fails if the gateway does not send all of it."""

import http.client
from signal import SIGKILL, SIGTERM
from urllib.parse import urlsplit

import pytest
from cluster_fixtures import wait_until


def start_download(gateway, path, token, http_version):
    connection = http.client.HTTPConnection(urlsplit(gateway.url).netloc, timeout=60)
    connection._http_vsn_str = http_version
    connection.request("GET", f"/files{path}", headers={"Authorization": f"Bearer {token}"})
    response = connection.getresponse()
    # A proxy may take a reset connection for a closed one, so the body must delimit itself.
    assert response.chunked or response.length == 256 << 20
    assert (response.status, response.read(1)) == (200, b"\0")
    return response


def count_remaining_bytes(response):
    byte_count = sum(map(len, iter(lambda: response.read(1 << 20), b"")))
    # Unlike `read()`, `read(size)` does not compare the body with its `Content-Length`.
    if response.length:
        raise http.client.IncompleteRead(b"", response.length)
    return byte_count


@pytest.mark.parametrize("http_version", ["HTTP/1.0", "HTTP/1.1"])
@pytest.mark.parametrize("signal", [None, SIGTERM, SIGKILL])
def test_interrupted_download_fails(private_cluster, start_gateway, http_version, signal):
    private_cluster.run_command("create", "/grid")
    private_cluster.run_command("truncate", "/grid", "--size", "256MiB")
    token = private_cluster.run_command("token", "create", "download", "--role", "reader")
    gateway = start_gateway(private_cluster)
    whole_download = start_download(gateway, "/grid", token, http_version)
    assert count_remaining_bytes(whole_download) == (256 << 20) - 1
    response = start_download(gateway, "/grid", token, http_version)
    if signal is None:
        private_cluster.run_command("token", "revoke", "download")
        headers = {"Authorization": f"Bearer {token}"}
        wait_until(lambda: gateway.send_request("/api/stat/grid", headers).status_code == 401)
    else:
        gateway.stop(signal)
    with pytest.raises((ConnectionResetError, http.client.IncompleteRead)):
        count_remaining_bytes(response)
