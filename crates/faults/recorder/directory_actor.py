"""Calls through the descriptor of a directory that another client moves and replaces."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from actor import Actions, SharedFile, Workload
from mount_actor import MountActor
from python_actor import PythonActor
from system_calls import close_descriptor, open_descriptor

PAUSE_FACTOR = 50
RACING_NAMES = ("first", "second", "third")


class DirectoryActor(MountActor):
    def __init__(
        self, workload: Workload, mount_path: Path, lease_timeout_us: int, other_actor: PythonActor
    ) -> None:
        super().__init__(workload, mount_path, lease_timeout_us)
        self.other_actor = other_actor

    def list_actions(self, file: SharedFile) -> Actions:
        return {self.use_moved_directory: 1}

    def use_moved_directory(self, _: SharedFile) -> None:
        """A call is recorded under the directory's new path, where a lookup must see its effect.

        The first calls race with the move, because any later one already fails its permission check.
        """
        time.sleep(PAUSE_FACTOR * self.workload.mean_pause_seconds)
        path, target = self.generate_path(), self.generate_path()
        os.mkdir(self.get_local_path(path))
        with (
            open_descriptor(self.get_local_path(path), os.O_DIRECTORY) as directory,
            ThreadPoolExecutor(1) as executor,
        ):
            self.change_entry(directory, f"{target}/old", "create")
            replacement = executor.submit(self.replace_directory, path, target)
            with suppress(OSError):
                for name in RACING_NAMES:
                    self.change_entry(directory, f"{target}/{name}", "create")
                    if random.random() < 0.5:
                        self.change_entry(directory, f"{target}/{name}", "remove")
            try:
                replacement.result()
            except self.other_actor.error_types:
                return
            if random.random() < 0.5:
                os.stat(self.get_local_path(target))
            for name, call in [("new", "create"), ("old", "remove")]:
                with suppress(OSError):
                    self.change_entry(directory, f"{target}/{name}", call)
        for name in ["old", "new", *RACING_NAMES]:
            with suppress(OSError), self.record_call(f"{target}/{name}", "lookup") as operation:
                os.stat(self.get_local_path(f"{target}/{name}"))
                operation.set_reply(0)

    def change_entry(self, directory: int, recorded_path: str, call: str) -> None:
        name = Path(recorded_path).name
        with self.record_call(recorded_path, call) as operation:
            if call == "create":
                close_descriptor(os.open(name, os.O_CREAT | os.O_EXCL, dir_fd=directory))
            else:
                os.unlink(name, dir_fd=directory)
            operation.set_reply(0)

    def replace_directory(self, path: str, target: str) -> None:
        """Move `path` to `target`, and create it again with a file named `old`."""
        client = self.other_actor.file_system.client
        time.sleep(random.random() * self.workload.mean_pause_seconds)
        client.rename(path, target)
        client.create(f"{path}/old")
