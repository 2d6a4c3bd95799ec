"""Tokens with paths at the gateway."""

import tomllib
from urllib.parse import parse_qs, urlsplit

import pytest
import requests

import piecelog


@pytest.fixture
def config(cluster, directory, tmp_path):
    return cluster.create_writer_config(tmp_path, "--path", f"{directory}/work")


@pytest.fixture
def headers(config):
    return {"Authorization": f"Bearer {tomllib.loads(config.read_text())['token']}"}


def test_only_files_in_the_paths_are_served(gateway, client, directory, config, headers):
    client.create(f"{directory}/secret").write(0, b"secret")
    with piecelog.connect(config) as restricted:
        restricted.create(f"{directory}/work/own").write(0, b"own" * 100_000)
    client.create_symbolic_link("../secret", f"{directory}/work/link")
    assert gateway.send_request(f"/files{directory}/work/own", headers).content == b"own" * 100_000
    entries = gateway.send_request(f"/api/list{directory}", headers).json()
    assert [entry["name"] for entry in entries] == ["work"]

    # The gateway has pinned this version for another token.
    query = urlsplit(gateway.resolve_url(f"/files{directory}/secret")).query
    for name in ["secret", "work/link", f"work/own?{query}"]:
        for route in ["files", "api/stat", "api/history", "api/tags", "api/events", "api/sign"]:
            response = gateway.send_request(f"/{route}{directory}/{name}", headers)
            assert response.status_code == 403, (route, name, response.text)
    for url in ["/api/status", "/api/usage", "/api/hot-files", "/api/activity", "/metrics"]:
        assert gateway.send_request(url, headers).status_code == 403


def test_signed_urls_name_the_file_that_the_token_could_read(gateway, client, directory, headers):
    client.create(f"{directory}/work/own").write(0, b"own")
    urls = gateway.send_request(f"/api/sign{directory}/work/own", headers).json()
    assert requests.get(urls["url"], timeout=60).content == b"own"
    files = [parse_qs(urlsplit(urls[key]).query)["file"] for key in ["url", "events_url"]]
    assert files[0] == files[1]


def test_a_signed_url_reveals_no_foreign_tag(gateway, client, directory, headers):
    client.create(f"{directory}/foreign/project/file")
    client.add_directory_tag(f"{directory}/foreign", "draft-7")
    client.create(f"{directory}/work/own").write(0, b"own")
    query = urlsplit(gateway.resolve_url(f"/files{directory}/work/own")).query
    response = gateway.send_request(f"/api/sign{directory}/foreign@*/project?{query}", headers)
    assert response.status_code == 403

    urls = gateway.send_request(f"/api/sign{directory}/work/link@*/project?{query}", headers).json()
    client.create_symbolic_link("../foreign", f"{directory}/work/link")
    client.remove(f"{directory}/work/own")
    response = requests.get(urls["events_url"], timeout=60)
    assert (response.status_code, "draft-7" in response.text) == (404, False)
