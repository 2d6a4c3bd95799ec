"""Rebuilds pickled clients and files."""

from functools import cache
from pathlib import Path

from piecelog._native import Client, File, connect
from piecelog.errors import InvalidArgumentError


@cache
def _get_shared_client(config: Path, timeout: float, cluster_id: int) -> Client:
    """Unpickled objects share this client. It is never handed out, so nothing closes it."""
    client = connect(config, timeout)
    if client._cluster_id != cluster_id:
        raise InvalidArgumentError(
            f"the pickle belongs to cluster_id {cluster_id}, but {str(config)!r} has cluster_id "
            f"{client._cluster_id}; a new formation or a recovery of the root group changes that ID"
        )
    return client


def restore_client(config: Path, timeout: float, cluster_id: int) -> Client:
    return _get_shared_client(config, timeout, cluster_id)._open_session()


def restore_file(connection_arguments: tuple[Path, float, int], path: str, state: bytes) -> File:
    return _get_shared_client(*connection_arguments)._attach_file(path, state)
