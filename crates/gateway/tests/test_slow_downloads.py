"""Paused downloads take bounded memory, and block no others."""

import contextlib
import os
import re
from pathlib import Path

MIB = 1 << 20


def test_paused_downloads_share_a_memory_limit(gateway, file, path):
    data = os.urandom(48 * MIB)
    file.write(0, data)
    with contextlib.ExitStack() as stack:
        downloads = [
            stack.enter_context(gateway.send_request(f"/files{path}", stream=True))
            for _ in range(32)
        ]
        assert gateway.send_request(f"/files{path}").content == data
        status = Path(f"/proc/{gateway.process.pid}/status").read_text()
        assert int(re.search(r"RssAnon:\s*(\d+) kB", status)[1]) * 1024 < 700 * MIB
        assert downloads[0].content == downloads[-1].content == data
