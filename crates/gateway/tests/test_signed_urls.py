"""The parameters, origin and pin of a signed URL."""

import json

import pytest
import requests


def test_overflowing_ttl_is_refused(gateway, path):
    response = gateway.send_request(f"/api/sign{path}?ttl=18446744073709551615s1000000000ns")
    assert response.status_code == 400


@pytest.mark.parametrize("prefix", ["/api/sign", "/files"])
def test_new_url_has_a_pin_after_a_release(cluster, gateway, path, prefix):
    def count_pins():
        pins = json.loads(cluster.run_command("pin", "ls", path, "--json"))
        return sum(pin["pin_count"] for pin in pins)

    gateway.get_json(f"/api/sign{path}?ttl=7d")
    cluster.run_command("pin", "release", path)
    assert count_pins() == 0
    for _ in range(3):
        assert gateway.send_request(prefix + path).ok
        assert count_pins() == 1


def test_signed_url_has_the_origin_of_the_proxy(gateway, file, path):
    file.write(0, b"data")
    for headers in [
        {"X-Forwarded-Proto": "https", "Host": "store.test"},
        {"X-Forwarded-Proto": "HTTPS, http", "X-Forwarded-Host": "store.test, inner.test"},
    ]:
        signed = gateway.send_request(f"/api/sign{path}", headers).json()
        assert signed["events_url"].startswith("https://store.test/api/events/")
        assert signed["url"].startswith("https://store.test/files/")
        assert requests.get(signed["url"].replace("https://store.test", gateway.url)).text == "data"
    for headers in [{"X-Forwarded-Proto": "ftp"}, {"X-Forwarded-Host": "store.test/path"}]:
        assert gateway.send_request(f"/api/sign{path}", headers).status_code == 400


def test_signed_urls_follow_no_link_that_takes_their_path(gateway, client, file, path):
    file.write(0, b"data")
    signed = gateway.get_json(f"/api/sign{path}")
    client.create(f"{path}.secret").write(0, b"secret")
    client.remove(path)
    client.create_symbolic_link(f"{path.rpartition('/')[2]}.secret", path)
    assert gateway.send_request(f"/files{path}").text == "secret"
    assert requests.get(signed["url"]).text == "data"
    with requests.get(signed["events_url"], stream=True) as response:
        assert response.status_code == 400
