"""A second cluster, an S3 server on loopback, and the routes from one cluster to the other."""

import json
import os
import shutil
import socket
import subprocess
from pathlib import Path

import pytest
import trustme
from cluster_fixtures import Cluster, wait_until
from sync_support import BUCKET, S3_KEYS, Route, S3Server, Sync

import piecelog


@pytest.fixture(scope="session")
def second_cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("second-cluster"))
    yield cluster
    cluster.stop()


@pytest.fixture
def second_client(second_cluster):
    with piecelog.connect(second_cluster.config) as client:
        yield client


@pytest.fixture(scope="session")
def s3_ports():
    """The port of each option of SeaweedFS. Its bound socket keeps other tests from taking it."""
    services = ["master", "volume", "filer", "s3"]
    names = [f"{service}.port{suffix}" for service in services for suffix in ["", ".grpc"]]
    names.append("s3.port.https")
    sockets = {name: socket.socket() for name in names}
    for reservation in sockets.values():
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
    ports = {name: reservation.getsockname()[1] for name, reservation in sockets.items()}
    yield ports
    for name, reservation in sockets.items():
        # SeaweedFS also listens on a Unix socket for each gRPC port.
        service = name.removesuffix(".port.grpc")
        Path(f"/tmp/seaweedfs-{service}-grpc-{ports[name]}.sock").unlink(missing_ok=True)
        reservation.close()


@pytest.fixture(scope="session")
def s3_server(tmp_path_factory, s3_ports):
    assert shutil.which("weed"), "SeaweedFS is not on PATH; `scripts/test python` installs it"
    directory = tmp_path_factory.mktemp("seaweedfs")
    credentials = dict(zip(["accessKey", "secretKey"], S3_KEYS.values(), strict=True))
    identity = {"name": "test", "credentials": [credentials], "actions": ["Admin"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    authority = trustme.CA()
    authority.cert_pem.write_to_path(directory / "ca.pem")
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(
        directory / "s3.pem"
    )
    options = {
        "dir": ".",
        "ip": "127.0.0.1",
        **s3_ports,
        "master.telemetry": "false",
        "master.volumeSizeLimitMB": 1024,
        "volume.max": 32,
        "volume.minFreeSpace": "200MiB",
        "filer.localSocket": "filer.sock",
        "s3": "true",
        "s3.config": "s3.json",
        "s3.cert.file": "s3.pem",
        "s3.key.file": "s3.pem",
        "s3.port.iceberg": 0,
        "s3.localSocket": "s3.sock",
    }
    command = ["weed", "server", *(f"-{name}={value}" for name, value in options.items())]
    environment = {"PATH": os.environ["PATH"], "HOME": str(directory)}
    with (directory / "log").open("w") as log:
        process = subprocess.Popen(command, cwd=directory, env=environment, stderr=log, stdout=log)
    try:
        server = S3Server(f"http://127.0.0.1:{s3_ports['s3.port']}", directory / "ca.pem")
        wait_until(lambda: server.send_request("PUT", BUCKET, check=False) is not None, 120)
        wait_until(lambda: server.send_request("PUT", f"{BUCKET}/x", b"x", check=False) is not None)
        yield server
    finally:
        process.kill()
        process.wait()


@pytest.fixture
def sync(cluster, second_cluster):
    sync = Sync(cluster.config, second_cluster.config)
    yield sync
    sync.kill_processes()


@pytest.fixture
def s3_url(sync, s3_server, directory):
    sync.environment |= {**S3_KEYS, "AWS_ENDPOINT_URL": s3_server.endpoint}
    return f"s3://{BUCKET}{directory}"


@pytest.fixture(params=["direct", "file", "s3"])
def route(request, sync, directory, tmp_path):
    """Copies `directory` to the second cluster, directly or through an archive."""
    if request.param == "s3":
        return Route(sync, [directory, request.getfixturevalue("s3_url"), directory])
    archives = [f"file://{tmp_path}/archive"] if request.param == "file" else []
    return Route(sync, [directory, *archives, directory])
