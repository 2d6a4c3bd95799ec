"""The JSON reports, server-sent events and metrics."""

import json

import requests
from cluster_fixtures import wait_until
from prometheus_client.openmetrics.parser import text_string_to_metric_families

MIB = 1 << 20


def iterate_versions(response):
    for line in response.iter_lines(chunk_size=None, decode_unicode=True):
        if line.startswith("data:"):
            yield json.loads(line.removeprefix("data:"))["version"]


def test_listing_history_and_tags(gateway, file, directory, path):
    file.add_tag("step-1", file.write(0, b"12345"))
    file.truncate(2)
    [entry] = gateway.get_json(f"/api/list{directory}")
    assert (entry["path"], entry["kind"], entry["version"], entry["size"]) == (path, "file", 2, 2)
    assert directory in [entry["path"] for entry in gateway.get_json("/api/list/")]
    assert gateway.get_json(f"/api/stat{path}?version=step-1")["size"] == 5
    [summary] = gateway.get_json(f"/api/history{path}?before=2&count=1")
    assert (summary["version"], summary["kind"], summary["tags"]) == (1, "write", ["step-1"])
    assert gateway.get_json(f"/api/tags{path}") == [
        {"name": "step-1", "version": 1, "ttl_seconds": None}
    ]


def test_fragment_map_samples_a_large_file(gateway, file, path):
    file.write(400 * MIB, b"data")
    file.truncate(200 * 1024 * MIB)
    report = gateway.get_json(f"/api/fragments{path}")
    assert report["stride_bytes"] == 400 * MIB
    assert report["fragment_counts"] == [0, 1] + [0] * 510


def test_events_announce_versions_and_resume(gateway, file, path):
    with gateway.send_request(f"/api/events{path}", stream=True) as response:
        versions = iterate_versions(response)
        assert next(versions) == 0
        assert file.write(0, b"a") == next(versions)
    with gateway.send_request(
        f"/api/events{path}", {"Last-Event-ID": "1"}, stream=True
    ) as response:
        assert file.write(0, b"b") == next(iterate_versions(response))


def test_events_disable_the_buffer_of_a_proxy(gateway, file, path):
    with gateway.send_request(f"/api/events{path}", stream=True) as response:
        assert response.headers["X-Accel-Buffering"] == "no"


def test_events_follow_the_path(gateway, client, file, path):
    file.add_tag("step-0")
    with gateway.send_request(f"/api/events{path}?version=step-*", stream=True) as response:
        versions = iterate_versions(response)
        assert next(versions) == 0
        successor = client.create(f"{path}.new")
        successor.write(0, b"a")
        client.rename(successor.path, path, replace=True)
        client.restore_from_trash(path, f"{path}.old")
        file.add_tag("step-1", file.write(0, b"at another path"))
        assert successor.add_tag("step-1", successor.write(0, b"b")) == next(versions) == 2


def test_signed_events_follow_a_tag_pattern(gateway, file, path):
    file.add_tag("step-0")
    url = gateway.get_json(f"/api/sign{path}?version=step-*")["events_url"]
    with requests.get(url, stream=True, timeout=60) as response:
        versions = iterate_versions(response)
        assert next(versions) == 0
        file.write(0, b"a")
        assert file.add_tag("step-1", file.write(1, b"b")) == next(versions)


def test_status_and_metrics_report_an_outage(private_cluster, start_gateway):
    def get_metric(name):
        families = text_string_to_metric_families(gateway.send_request("/metrics").text)
        return next(family.samples[0].value for family in families if family.name == name)

    gateway = start_gateway(private_cluster)
    assert get_metric("piecelog_cluster_up_nodes") == 3
    private_cluster.kill_node(0)
    wait_until(lambda: get_metric("piecelog_cluster_up_nodes") == 2)
    private_cluster.stop()
    wait_until(lambda: get_metric("piecelog_cluster_up_nodes") == 0)
    assert gateway.get_json("/api/status")["health"] == "unavailable"
    assert get_metric("piecelog_gateway_responses") > 3
