"""Publishes files by renaming each over the previous one, which readers must see as one step.

The history treats the path as one file. The n-th file has n bytes and stands for version n.
"""

import itertools
import time
from collections.abc import Callable

from actor import RETRY_DELAY_SECONDS
from history import describe_replace
from mount_actor import MountActor
from payload import generate_payload
from python_actor import PythonActor

PAUSE_FACTOR = 20


def run_publisher(actor: PythonActor | MountActor) -> None:
    path = actor.generate_path()
    # A removal after the end of the history exempts the path from the final numbered read.
    actor.start_operation(path, "remove", start_us=1 << 63)
    for version in itertools.count(1):
        publish_version(actor, path, version)
        actor.workload.published_paths[actor.interface] = path
        time.sleep(PAUSE_FACTOR * actor.workload.mean_pause_seconds)


def publish_version(actor: PythonActor | MountActor, path: str, version: int) -> None:
    def retry_call(call: Callable[[], object]) -> None:
        while True:
            try:
                call()
                return
            except FileNotFoundError:
                # An earlier attempt at the rename has taken effect.
                return
            except actor.error_types:
                time.sleep(RETRY_DELAY_SECONDS)

    source, data = actor.generate_path(), generate_payload(version)
    retry_call(lambda: actor.store_file(source, data))
    with actor.record_call(path, describe_replace(data)) as operation:
        retry_call(lambda: actor.rename_path(source, path))
        operation.set_reply(version)
