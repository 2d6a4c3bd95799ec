"""Tokens, signed URLs and TLS."""

import contextlib
import os
import resource
import signal
import socket
import subprocess
import threading
from urllib.parse import urlsplit

import requests
import trustme
from cluster_fixtures import wait_until


def test_every_resource_needs_a_valid_token(gateway, path):
    reports = ["list", "stat", "history", "tags", "fragments", "events", "sign"]
    urls = ["/", "/metrics", f"/files{path}"]
    urls += [f"/api/{report}" for report in ["status", "activity", "hot-files", "usage"]]
    for url in urls + [f"/api/{report}{path}" for report in reports]:
        for authorization in [None, "Bearer wrong", f"Bearer {'x' * 10_000}"]:
            response = gateway.send_request(url, {"Authorization": authorization})
            assert response.status_code == 401, url
            assert response.headers["WWW-Authenticate"].startswith("Bearer")
        with gateway.send_request(url, stream=True) as response:
            assert response.status_code == 200, url


def test_reader_token_works_until_it_is_revoked(cluster, gateway, path):
    def run_token_command(*arguments):
        command = ["piecelog", "token", *arguments, "--config", cluster.config]
        return subprocess.check_output(command, text=True).strip()

    headers = {"Authorization": f"Bearer {run_token_command('create', 'web', '--role', 'reader')}"}
    assert gateway.send_request(f"/files{path}", headers).status_code == 200
    with gateway.send_request(f"/api/events{path}", headers, stream=True) as events:
        run_token_command("revoke", "web")
        wait_until(lambda: gateway.send_request(f"/files{path}", headers).status_code == 401)
        assert "id: 0" in events.text  # The stream ends.


def test_signed_url_permits_one_version_until_it_expires(gateway, file, path):
    file.write(0, b"old")
    url = gateway.get_json(f"/api/sign{path}")["url"]
    file.write(0, b"new")
    assert requests.get(url).text == "old"
    assert requests.get(url.replace("version=1", "version=2")).status_code == 401
    expiring_url = gateway.get_json(f"/api/sign{path}?ttl=1ms")["url"]
    wait_until(lambda: "expired" in requests.get(expiring_url).text)


def test_idle_connections_do_not_exclude_clients(gateway, path):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    address = ("127.0.0.1", urlsplit(gateway.url).port)
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(socket.create_connection(address, 60)) for _ in range(4200)
        ]
        assert gateway.send_request(f"/files{path}").status_code == 200
        assert connections[0].recv(1) == b""


def test_certificate_is_replaced_without_a_restart(cluster, start_gateway, tmp_path):
    def issue_certificate(name):
        authority = trustme.CA()
        authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(identity)
        authority.cert_pem.write_to_path(tmp_path / name)
        return tmp_path / name

    def is_trusted(authority):
        try:
            return gateway.send_request("/api/status", verify=authority).ok
        except requests.exceptions.SSLError:
            return False

    identity = tmp_path / "identity.pem"
    old_authority = issue_certificate("old.pem")
    gateway = start_gateway(cluster, "--tls-certificate", identity, "--tls-key", identity)
    new_authority = issue_certificate("new.pem")
    assert is_trusted(old_authority) and not is_trusted(new_authority)
    gateway.process.send_signal(signal.SIGHUP)
    wait_until(lambda: is_trusted(new_authority))


def test_gateway_with_a_certificate_from_a_fifo_survives_a_reload(cluster, start_gateway, tmp_path):
    authority = trustme.CA()
    identity = authority.issue_cert("127.0.0.1")
    fifo, key_path, authority_path = (tmp_path / name for name in ["fifo", "key", "authority"])
    authority.cert_pem.write_to_path(authority_path)
    identity.private_key_pem.write_to_path(key_path)
    os.mkfifo(fifo)
    certificate = identity.cert_chain_pems[0].bytes()
    threading.Thread(target=fifo.write_bytes, args=[certificate], daemon=True).start()
    log_path = tmp_path / "gateway.log"
    with log_path.open("w") as log:
        gateway = start_gateway(
            cluster, "--tls-certificate", fifo, "--tls-key", key_path, stderr=log
        )
    gateway.process.send_signal(signal.SIGHUP)
    try:
        wait_until(lambda: "not a regular file" in log_path.read_text())
    finally:
        # Ends a reload that waits for a writer.
        os.close(os.open(fifo, os.O_RDWR))
    assert gateway.send_request("/api/status", verify=authority_path).ok
