"""Readers that continue after a restart, at another gateway or from another address."""

import subprocess

import pytest
import requests
from cluster_fixtures import is_expired, wait_until


def run_curl(gateway, url, *options):
    """Returns the status and the output."""
    command = ["curl", "--silent", "--location", "--write-out", "%{http_code}", *options]
    command += ["--oauth2-bearer", gateway.token, gateway.url + url]
    output = subprocess.check_output(command, text=True)
    return int(output[-3:]), output[:-3]


def test_curl_downloads_a_mutable_url_and_ranges_of_an_immutable_one(gateway, file, path):
    for content in ["first", "final"]:
        file.write(0, content.encode())
        assert run_curl(gateway, f"/files{path}") == (200, content)
        assert run_curl(gateway, f"/files{path}", "--http1.0") == (200, content)
    assert run_curl(gateway, f"/files{path}", "--range", "1-3")[0] == 409
    assert run_curl(gateway, gateway.resolve_url(f"/files{path}"), "--range", "1-3") == (206, "ina")


@pytest.mark.parametrize("first_options", [["--head"], []])
@pytest.mark.parametrize("change", ["restart", "gateway", "address", "query"])
def test_later_range_never_gets_another_version(
    cluster, start_gateway, restart_gateway, gateway, file, path, first_options, change
):
    url, options = f"/files{path}", ["--range", "1-2"]
    file.write(0, b"old")
    assert run_curl(gateway, url, *first_options)[0] == 200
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
    assert run_curl(gateway, url) == (200, "old")
    client.remove(path)
    client.create(path).write(0, b"NEW")
    assert run_curl(gateway, url, "--range", "1-2")[0] == 409
    assert run_curl(gateway, url) == (200, "NEW")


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
