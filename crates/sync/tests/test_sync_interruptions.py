"""A connection to S3 that ends in the middle of a request damages no archive."""

import contextlib
import socket
import socketserver
import threading

import pytest
from sync_support import describe_store_tree

pytestmark = pytest.mark.xdist_group("sync-safety")


def forward_bytes(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)


class TruncatingProxy(socketserver.ThreadingTCPServer):
    """Ends the next upload of a manifest after `body_length` bytes, unless that is None.

    It answers the next `conflict_count` uploads itself, with the status 409. Connections wait
    for `is_open`.
    """

    daemon_threads = True

    def __init__(self, port):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.target_port, self.body_length, self.conflict_count = port, None, 0
        self.has_connection, self.is_open = threading.Event(), threading.Event()
        self.is_open.set()


class ProxyHandler(socketserver.StreamRequestHandler):
    def handle(self):
        self.server.has_connection.set()
        self.server.is_open.wait()
        with socket.create_connection(("127.0.0.1", self.server.target_port)) as target:
            responses = threading.Thread(target=forward_bytes, args=(target, self.request))
            responses.start()
            while self.forward_request(target):
                pass
            target.shutdown(socket.SHUT_WR)
            responses.join()

    def forward_request(self, target):
        """Returns whether the connection stays open."""
        lines = [self.rfile.readline()]
        while lines[-1].strip():
            lines.append(self.rfile.readline())
        lengths = [line.split()[1] for line in lines if line.startswith(b"content-length:")]
        body, length = self.rfile.read(int(*lengths)), None
        if lines[0].startswith(b"PUT") and b"/manifest?" in lines[0]:
            if self.server.conflict_count:
                self.server.conflict_count -= 1
                self.request.sendall(b"HTTP/1.1 409 Conflict\r\nContent-Length: 0\r\n\r\n")
                return True
            length, self.server.body_length = self.server.body_length, None
        target.sendall(b"".join(lines) + body[:length])
        return length is None and lines[0] != b""


@pytest.mark.parametrize("body_length", [0, 100])
def test_truncated_upload_does_not_replace_the_manifest(
    sync, s3_url, s3_ports, client, second_client, directory, body_length
):
    file = client.create(f"{directory}/grid")
    sync.run(directory, s3_url)
    file.write(0, b"data")
    direct_environment = dict(sync.environment)
    with TruncatingProxy(s3_ports["s3.port"]) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        proxy.body_length = body_length
        sync.environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{proxy.server_address[1]}"
        sync.start(directory, s3_url).communicate()
        proxy.shutdown()
    assert proxy.body_length is None
    sync.environment = direct_environment
    sync.run(directory, s3_url)
    sync.run(s3_url, directory)
    assert describe_store_tree(second_client, directory) == describe_store_tree(client, directory)


def test_conflict_response_is_retried(sync, s3_url, s3_ports, client, directory):
    client.create(f"{directory}/grid")
    with TruncatingProxy(s3_ports["s3.port"]) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        proxy.conflict_count = 3
        sync.environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{proxy.server_address[1]}"
        sync.run(directory, s3_url)
        proxy.shutdown()
    assert proxy.conflict_count == 0


def test_delayed_pass_does_not_undo_a_later_one(
    sync, s3_url, s3_ports, client, second_client, directory
):
    file = client.create(f"{directory}/grid")
    sync.run(directory, s3_url)
    with TruncatingProxy(s3_ports["s3.port"]) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        proxy.is_open.clear()
        endpoint = f"http://127.0.0.1:{proxy.server_address[1]}"
        delayed = sync.start(directory, s3_url, "--delete", "--s3-endpoint", endpoint)
        assert proxy.has_connection.wait(60)
        file.add_tag("final", file.write(0, b"final"))
        sync.run(directory, s3_url, "--delete")
        proxy.is_open.set()
        assert delayed.wait() == 0
        proxy.shutdown()
    sync.run(s3_url, directory)
    assert describe_store_tree(second_client, directory) == describe_store_tree(client, directory)
