"""A closed client holds no connections, even while it is referenced."""

from contextlib import suppress
from pathlib import Path

from cluster_fixtures import wait_until
from process_helpers import run_forked

import piecelog


def list_descriptor_targets():
    targets = set()
    for descriptor in Path("/proc/self/fd").iterdir():
        with suppress(FileNotFoundError):
            targets.add(str(descriptor.readlink()))
    return targets


def list_tcp_sockets():
    rows = Path("/proc/self/net/tcp").read_text().splitlines()
    return list_descriptor_targets() & {f"socket:[{row.split()[9]}]" for row in rows}


def test_close_ends_the_connections(cluster, file):
    def write_and_close():
        inherited_sockets = list_descriptor_targets()
        with piecelog.connect(cluster.config) as client:
            client.open(file.path).write(0, bytes(9000))
            wait_until(lambda: list_tcp_sockets() - inherited_sockets)
        wait_until(lambda: list_tcp_sockets() <= inherited_sockets)

    # No client of another test runs in the child.
    run_forked(write_and_close)
