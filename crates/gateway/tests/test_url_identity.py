"""Immutable URLs, ETags and event IDs name one version of one file of one cluster."""

import json
import pickle
import shutil
from itertools import islice
from urllib.parse import urlsplit

import pytest
from cluster_fixtures import Cluster

import piecelog


@pytest.fixture
def other_cluster(tmp_path):
    cluster = Cluster(tmp_path / "other")
    yield cluster
    cluster.stop()


def test_clusters_share_no_url_or_etag(private_cluster, other_cluster, start_gateway):
    for cluster, content in [(private_cluster, b"first"), (other_cluster, b"other")]:
        with piecelog.connect(cluster.config) as client:
            client.create("/grid").write(0, content)
    gateway, other_gateway = start_gateway(private_cluster), start_gateway(other_cluster)
    first = gateway.send_request("/files/grid")
    assert other_gateway.send_request(first.headers["Content-Location"]).status_code == 404
    headers = {"If-None-Match": first.headers["ETag"]}
    assert other_gateway.send_request("/files/grid", headers).text == "other"


def form_cluster_again(cluster):
    cluster.stop()
    state_path = cluster.directory / "cluster.json"
    state = json.loads(state_path.read_text())
    for node in state["nodes"]:
        shutil.rmtree(node["data_directory"])
    state_path.write_text(json.dumps({**state, "is_new": True}))
    cluster.start()


def test_new_formation_accepts_no_url_or_pickle_of_the_first(private_cluster, start_gateway):
    with piecelog.connect(private_cluster.config) as client:
        file = client.create("/grid")
        file.write(0, b"first")
        pickled_file = pickle.dumps(file)
    gateway = start_gateway(private_cluster)
    immutable_url = gateway.send_request("/files/grid").headers["Content-Location"]
    signed_url = urlsplit(gateway.get_json("/api/sign/grid")["url"])
    form_cluster_again(private_cluster)
    with piecelog.connect(private_cluster.config) as client:
        other_file = client.create("/grid")
        other_file.write(0, b"other")
        assert other_file.id == file.id
    gateway = start_gateway(private_cluster)
    assert gateway.send_request(immutable_url).status_code == 404
    assert gateway.send_request(f"{signed_url.path}?{signed_url.query}").status_code == 401
    with pytest.raises(piecelog.InvalidArgumentError, match="new formation"):
        pickle.loads(pickled_file)


def test_event_id_applies_only_to_its_file(gateway, client, file, path):
    def read_event_id(last_id, on_connection=lambda: None):
        url, headers = f"/api/events{path}", {"Last-Event-ID": last_id}
        with gateway.send_request(url, headers, stream=True) as response:
            on_connection()
            # The stream has a keep-alive comment every 15 s.
            lines = islice(response.iter_lines(None, decode_unicode=True), 8)
            return next(line.removeprefix("id: ") for line in lines if line.startswith("id: "))

    file.write(0, b"a")
    last_id = read_event_id(read_event_id(None), lambda: file.write(0, b"b"))
    assert last_id.split("-")[0] == "2"
    client.create(f"{path}.new").write(0, b"c")
    client.rename(f"{path}.new", path, replace=True)
    assert read_event_id(last_id).split("-")[0] == "1"
    assert gateway.send_request(f"/api/events{path}?after=x").status_code == 400
