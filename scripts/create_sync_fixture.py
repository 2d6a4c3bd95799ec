#!/usr/bin/env python3
"""Copies two trees with a given binary, and archives the result for `test_sync_releases.py`.

The archive has a stopped cluster with the sources and with copies in `/copy`, the
objects of S3 archives in `s3`, and directory targets in `directory`.
"""

import argparse
import functools
import os
import subprocess
import tarfile
import tempfile
import threading
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

EMPTY_LISTING = (
    b'<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">'
    b"<MaxKeys>1000</MaxKeys></ListBucketResult>"
)


class BucketHandler(SimpleHTTPRequestHandler):
    """Stores objects as files. It lists none, so the garbage collection deletes none."""

    def send_body(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("ETag", "unused")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        path = Path(self.translate_path(self.path))
        if "list-type" in self.path:
            self.send_body(200, EMPTY_LISTING)
        elif path.exists():
            self.send_body(200, path.read_bytes())
        else:
            self.send_body(404, b"<Code>NoSuchKey</Code>")

    def do_PUT(self) -> None:
        path = Path(self.translate_path(self.path))
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_body(200, b"")


def create_copies(binary: Path, directory: Path, endpoint: str) -> None:
    environment = {
        "PIECELOG_CONFIG": str(directory / "cluster/client.toml"),
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_ACCESS_KEY_ID": "key",
        "AWS_SECRET_ACCESS_KEY": "secret",
    }

    def run_command(arguments: str, data: bytes = b"") -> None:
        subprocess.run([binary, *arguments.split()], input=data, env=environment, check=True)

    run_command(f"cluster up --dir {directory}/cluster --no-tls")
    try:
        for step in range(2):
            for name in ["grid", "member/grid"]:
                run_command(f"put - /run/{name}", f"{name} {step};".encode() * 20_000)
            run_command(f"tag add /run/grid step-{step}")
            run_command(f"tag add /run/member step-{step}")
        run_command("append /run/grid", b"untagged")
        # No file of this tree has the time of its commit as its modification time.
        with tempfile.TemporaryDirectory() as original:
            for name in ["first", "second"]:
                Path(original, name).write_bytes(name.encode() * 20_000)
                os.utime(Path(original, name), (0, 1_500_000_000))
            Path(original, "link").symlink_to("first")
            Path(original, "alias").hardlink_to(Path(original, "second"))
            run_command(f"sync file://{original} /imported")
        run_command("tag add /imported/first final")
        for name in ["run", "imported"]:
            for target in ["/copy", "s3://s3", f"file://{directory}/directory"]:
                run_command(f"sync /{name} {target}/{name}")
    finally:
        run_command(f"cluster down --dir {directory}/cluster")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("output", type=Path, help="such as crates/sync/tests/releases/NAME.tar.xz")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        handler = functools.partial(BucketHandler, directory=directory)
        server = ThreadingHTTPServer(("127.0.0.1", 0), handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        endpoint = f"http://127.0.0.1:{server.server_port}"
        create_copies(arguments.binary.resolve(), Path(directory), endpoint)
        with tarfile.open(arguments.output, "w:xz") as archive:
            archive.add(
                directory, ".", filter=lambda entry: None if ".log" in entry.name else entry
            )


if __name__ == "__main__":
    main()
