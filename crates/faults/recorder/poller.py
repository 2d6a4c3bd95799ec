"""Polls a rarely written file, so that a gateway has pinned the latest version when a fault begins.

A gateway must pin each new version, which needs a majority and so hides a stale lookup on a busy file.
The URL has the file's key, because the lookup of a path needs a majority too.
"""

import json
import time
from contextlib import suppress
from urllib.parse import parse_qs, urlsplit

from actor import SharedFile
from history import describe_stat
from http_actor import HttpActor, format_target
from python_actor import PythonActor

WRITE_INTERVAL_SECONDS = 1.5
POLL_INTERVAL_SECONDS = 0.05


def write_polled_file(actor: PythonActor, file: SharedFile) -> None:
    while True:
        with suppress(*actor.error_types):
            actor.write_range(file)
        time.sleep(WRITE_INTERVAL_SECONDS)


def poll_latest_version(actor: HttpActor, file: SharedFile) -> None:
    key, version, is_new_version = None, None, True
    while True:
        # After one long TTL, no request with the short one has to extend the pin.
        ttl = "1m" if is_new_version else "1s"
        target = format_target(f"/api/sign{file.path}", file=key, ttl=ttl)
        with (
            suppress(*actor.error_types),
            actor.record_call(file.path, describe_stat("latest")) as operation,
        ):
            signed = json.loads(actor.send_request(actor.choose_gateway(), target).body)
            operation.set_reply(signed["version"])
            [key] = parse_qs(urlsplit(signed["url"]).query)["file"]
            version, is_new_version = signed["version"], signed["version"] != version
        time.sleep(POLL_INTERVAL_SECONDS)
