"""Readers that continue after a restart, at another gateway or from another address."""

import subprocess

import aiohttp
import fsspec
import pytest
import requests
from cluster_fixtures import is_expired, wait_until

import piecelog


def run_curl(gateway, url, *options):
    """Returns the status and the output."""
    command = ["curl", "--silent", "--location", "--write-out", "%{http_code}", *options]
    command += ["--oauth2-bearer", gateway.token, gateway.url + url]
    output = subprocess.check_output(command, text=True)
    return int(output[-3:]), output[:-3]


def test_first_range_gets_the_latest_version(gateway, file, path):
    for content in [b"first", b"other", b"final"]:
        file.write(0, content)
    assert run_curl(gateway, f"/files{path}", "--range", "1-3") == (206, "ina")


@pytest.mark.parametrize("first_options", [["--range", "0-0"], ["--head"], []])
@pytest.mark.parametrize("change", ["restart", "gateway", "address", "query"])
def test_later_range_never_gets_another_version(
    cluster, start_gateway, restart_gateway, gateway, file, path, first_options, change
):
    url, options = f"/files{path}", ["--range", "1-2"]
    file.write(0, b"old")
    assert run_curl(gateway, url, *first_options)[0] in (200, 206)
    file.write(0, b"NEW")
    match change:
        case "restart":
            gateway = restart_gateway()
        case "gateway":
            gateway = start_gateway(cluster)
        case "address":
            options += ["--interface", "127.0.0.2"]
        case "query":
            url += "?time=1"
    assert run_curl(gateway, url, *options)[0] == 409


def test_version_number_does_not_mix_two_files(gateway, client, file, path):
    url = f"/files{path}?version=1"
    file.write(0, b"old")
    assert run_curl(gateway, url, "--range", "0-0") == (206, "o")
    client.remove(path)
    client.create(path).write(0, b"NEW")
    assert run_curl(gateway, url, "--range", "1-2")[0] == 409
    assert run_curl(gateway, url) == (200, "NEW")


def test_fsspec_does_not_mix_versions_after_a_restart(gateway, restart_gateway, file, path):
    file_system = fsspec.filesystem("http", headers=gateway.headers)
    file.write(0, b"old content")
    with file_system.open(f"{gateway.url}/files{path}", cache_type="none") as reader:
        assert reader.read(3) == b"old"
        restart_gateway()
        file.write(0, b"NEW CONTENT")
        file_system.open(reader.url).close()
        with pytest.raises(aiohttp.ClientResponseError, match="409"):
            reader.read(3)


def test_urls_stay_readable_after_a_restart(gateway, restart_gateway, file, path):
    file.set_retention(0, 0)
    file.write(0, b"1")
    immutable_url = gateway.send_request(f"/files{path}", method="HEAD").url
    file.write(0, b"2")
    signed_url = gateway.get_json(f"/api/sign{path}")["url"]
    restart_gateway()
    file.write(0, b"3")
    file.write(0, b"4")
    wait_until(lambda: is_expired(file, 3))
    assert requests.get(immutable_url, headers=gateway.headers).text == "1"
    assert requests.get(signed_url).text == "2"
    assert not file.list_tags()


def test_signed_url_outlives_its_file(gateway, restart_gateway, client, file, path):
    file.write(0, b"data")
    signed_url = gateway.get_json(f"/api/sign{path}")["url"]
    client.remove(path)
    restart_gateway()
    assert requests.get(signed_url).text == "data"


def test_urls_are_remembered_across_a_cluster_restart(private_cluster, start_gateway):
    def write_file(content):
        with piecelog.connect(private_cluster.config) as client:
            client.create("/grid", exist_ok=True).write(0, content)

    write_file(b"old")
    gateway = start_gateway(private_cluster)
    assert run_curl(gateway, "/files/grid", "--range", "0-0") == (206, "o")
    gateway.stop()
    private_cluster.stop()
    private_cluster.start()
    write_file(b"NEW")
    assert run_curl(start_gateway(private_cluster), "/files/grid", "--range", "1-2")[0] == 409
