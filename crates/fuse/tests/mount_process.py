"""A mount with its holder and its successors."""

import os
import re
import signal
import subprocess
import threading
import uuid
from contextlib import suppress
from pathlib import Path

from cluster_fixtures import wait_until
from mount_calls import is_mounted

# A mount waits for its cluster without a timeout. It is killed after this time, so that no test hangs.
MAX_MOUNT_SECONDS = 600


class Mount:
    def __init__(self, cluster, path, options=(), launcher=(), **popen_options):
        self.path = path
        command = [*launcher, "piecelog", "mount", path, *options]
        if os.geteuid() != 0 and "--allow-cached-size" not in options:
            command.append("--allow-cached-size")
        self.tag = str(uuid.uuid4())
        environment = {**cluster.get_environment(), "MOUNT_TAG": self.tag}
        self.process = subprocess.Popen(command, env=environment, **popen_options)
        self.process_id = self.process.pid
        self.watchdog = threading.Timer(MAX_MOUNT_SECONDS, self.abort)
        self.watchdog.daemon = True
        self.watchdog.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.watchdog.cancel()
        self.abort()

    def wait_until_mounted(self):
        wait_until(lambda: self.process.poll() is not None or is_mounted(self.path))
        assert is_mounted(self.path)

    def list_process_ids(self):
        """Return the IDs of the processes that this mount has started, itself included."""
        process_ids = []
        for path in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if (path / "exe").readlink().name == "piecelog" and (
                    self.tag.encode() in (path / "environ").read_bytes()
                ):
                    process_ids.append(int(path.name))
        return process_ids

    def abort(self):
        """Kill all processes of the mount, which fails every call that waits for it."""
        while process_ids := self.list_process_ids():
            for signal_number in (signal.SIGSTOP, signal.SIGKILL):
                for process_id in process_ids:
                    with suppress(ProcessLookupError):
                        os.kill(process_id, signal_number)
        self.process.wait(60)
        command = ["fusermount3", "-uzq"] if os.geteuid() else ["umount", "-lcq"]
        subprocess.run([*command, self.path], check=False)

    def find_holder(self):
        """Wait until the current process of the mount has a holder, and return its ID."""

        def list_holders():
            holder_ids = []
            for process_id in set(self.list_process_ids()) - {self.process_id}:
                with suppress(OSError):
                    if Path(f"/proc/{process_id}/comm").read_text() == "mount-holder\n":
                        holder_ids.append(process_id)
            return holder_ids

        wait_until(list_holders)
        return list_holders()[0]

    def kill(self, signal_number=signal.SIGKILL):
        """Kill the current process of the mount. Its holder becomes the next one."""
        holder_id = self.find_holder()
        os.kill(self.process_id, signal_number)
        self.process_id = holder_id

    def begin_termination(self):
        """Send SIGTERM while files are open, and wait until the mount has received it."""

        def is_delivered():
            status = Path(f"/proc/{self.process_id}/status").read_text()
            return re.search(r"ShdPnd:\s0+\n", status)

        os.kill(self.process_id, signal.SIGTERM)
        wait_until(is_delivered)

    def terminate(self):
        def try_terminate():
            if self.process_id in self.list_process_ids():
                os.kill(self.process_id, signal.SIGTERM)
            return not is_mounted(self.path)

        self.process.terminate()
        if self.process_id != self.process.pid:
            # A successor ignores the signal during its start.
            wait_until(try_terminate)

    def stop(self):
        self.terminate()
        assert self.process.wait(60) == 0 or self.process_id != self.process.pid
        wait_until(lambda: not self.list_process_ids())
        assert not is_mounted(self.path)
