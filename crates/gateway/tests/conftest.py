"""Runs gateways in front of the clusters of the `cluster_fixtures` plugin."""

import subprocess
import tomllib
from signal import SIGTERM

import pytest
import requests


class Gateway:
    def __init__(self, cluster, *options, address="127.0.0.1:0", stderr=None):
        self.token = tomllib.loads(cluster.config.read_text())["token"]
        self.headers = {"Authorization": f"Bearer {self.token}"}
        command = ["piecelog", "gateway", "--config", cluster.config, "--listen", address]
        self.process = subprocess.Popen(
            [*command, *options], stdout=subprocess.PIPE, stderr=stderr, text=True
        )
        self.url = self.process.stdout.readline().strip()

    def send_request(self, path, headers=(), method="GET", **options):
        """Sends a request with the token, on a new connection."""
        headers = {**self.headers, **dict(headers)}
        return requests.request(method, self.url + path, headers=headers, timeout=60, **options)

    def resolve_url(self, path):
        """Returns the immutable URL of `path`, without the origin."""
        return self.send_request(path, method="HEAD", allow_redirects=False).headers["Location"]

    def get_json(self, path):
        response = self.send_request(path)
        assert response.status_code == 200, response.text
        return response.json()

    def stop(self, signal=SIGTERM):
        if not self.process.stdout.closed:
            self.process.send_signal(signal)
            self.process.stdout.close()
            assert self.process.wait() == (0 if signal == SIGTERM else -signal)


@pytest.fixture
def start_gateway():
    gateways = []

    def start(cluster, *options, **keywords):
        gateways.append(Gateway(cluster, *options, **keywords))
        return gateways[-1]

    yield start
    for gateway in gateways:
        gateway.stop()


@pytest.fixture
def gateway(cluster, start_gateway):
    return start_gateway(cluster)


@pytest.fixture
def restart_gateway(cluster, start_gateway, gateway):
    def restart():
        gateway.stop()
        return start_gateway(cluster, address=gateway.url.removeprefix("http://"))

    return restart


@pytest.fixture
def path(file, directory):
    """The path of the fixture `file`."""
    return f"{directory}/grid"
