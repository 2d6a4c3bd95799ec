"""A revocation ends every kind of access that the token had."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from cluster_fixtures import wait_until

MIB = 1 << 20


class Token:
    def __init__(self, cluster, name):
        self.cluster, self.name = cluster, name
        token = cluster.run_command("token", "create", name, "--role", "reader")
        self.headers = {"Authorization": f"Bearer {token}"}

    def is_refused(self, gateway):
        return gateway.send_request("/api/list/", self.headers).status_code == 401

    def revoke_and_wait(self, gateway):
        self.cluster.run_command("token", "revoke", self.name)
        wait_until(lambda: self.is_refused(gateway))


def test_revocation_ends_signed_urls_and_downloads(cluster, gateway, file, path):
    token = Token(cluster, "downloads")
    file.truncate(256 * MIB)
    signed = gateway.send_request(f"/api/sign{path}", token.headers).json()
    other_url = gateway.get_json(f"/api/sign{path}")["url"]
    downloads = [
        gateway.send_request(f"/files{path}", token.headers, stream=True),
        requests.get(signed["url"], stream=True),
    ]
    token.revoke_and_wait(gateway)
    wait_until(lambda: requests.head(signed["url"]).status_code == 401)
    assert requests.head(signed["events_url"]).status_code == 401
    assert requests.head(other_url).status_code == 200
    for download in downloads:
        with pytest.raises(requests.exceptions.ChunkedEncodingError):
            sum(map(len, download.iter_content(MIB)))


def test_revocation_ends_an_event_stream_with_a_failure(cluster, gateway, path):
    token = Token(cluster, "events")
    with gateway.send_request(f"/api/events{path}", token.headers, stream=True) as events:
        token.revoke_and_wait(gateway)
        assert "revoked" in events.text.partition("event: failure\n")[2]


def test_node_that_missed_a_revocation_admits_nobody(private_cluster, start_gateway):
    """The third node misses the revocation, and is then the only one that answers."""
    cluster, token = private_cluster, Token(private_cluster, "web")
    gateway = start_gateway(cluster)
    cluster.run_command("create", "/grid")
    signed_url = gateway.send_request("/api/sign/grid", token.headers).json()["url"]
    cluster.kill_node(2)
    token.revoke_and_wait(gateway)
    wait_until(lambda: requests.head(signed_url).status_code == 401)
    cluster.stop()
    config = sorted(cluster.directory.glob("nodes/*.toml"))[2]
    with subprocess.Popen(["piecelog", "node", "run", config]) as node:
        try:
            # 503 occurs if the node was killed before it had stored any map.
            assert gateway.send_request("/api/activity", token.headers).status_code in (401, 503)
        finally:
            node.kill()


def test_token_checks_do_not_queue_in_an_outage(private_cluster, start_gateway):
    """One after another, these checks would exceed the timeout of `send_request`."""

    def get_status(token):
        headers = {"Authorization": f"Bearer {token}"}
        return gateway.send_request("/api/activity", headers).status_code

    gateway = start_gateway(private_cluster)
    private_cluster.stop()
    with ThreadPoolExecutor(81) as executor:
        assert list(executor.map(get_status, [*range(80), gateway.token])) == [503] * 80 + [200]
