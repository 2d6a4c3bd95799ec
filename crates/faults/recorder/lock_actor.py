"""The workload of the mount's advisory locks. It has its own actors, because they often wait."""

import fcntl
import os
import random
import time
from contextlib import ExitStack

from actor import Actions, SharedFile
from history import describe_append
from mount_actor import MountActor
from system_calls import open_descriptor, set_range_lock, write_once


class LockActor(MountActor):
    def choose_file(self) -> SharedFile:
        return random.choice([file for file in self.workload.files if file.lock_kind])

    def list_actions(self, file: SharedFile) -> Actions:
        return {self.append_under_lock: 1}

    def append_under_lock(self, file: SharedFile) -> None:
        """Write at the size that `fstat` returns. That is an append only if the lock is exclusive.

        A read-only descriptor must also move its pin to the latest version.
        """
        set_lock = fcntl.flock if file.lock_kind == "flock" else set_range_lock
        is_read_only = file.lock_kind == "flock" and random.random() < 0.5
        path, data = self.get_local_path(file.path), file.generate_data()
        with open_descriptor(path, os.O_RDWR) as descriptor, ExitStack() as stack:
            lock_descriptor = descriptor
            if is_read_only:
                lock_descriptor = stack.enter_context(open_descriptor(path, os.O_RDONLY))
            set_lock(lock_descriptor, fcntl.LOCK_EX | random.choice([0, fcntl.LOCK_NB]))
            size = os.fstat(lock_descriptor).st_size
            time.sleep(random.random() * self.workload.mean_pause_seconds)
            if size > file.max_offset:
                with self.record_call(file.path, {"truncate": {"size": 0}}) as operation:
                    os.ftruncate(descriptor, 0)
                    operation.set_reply(None)
            else:
                with self.record_call(file.path, describe_append(data)) as operation:
                    write_once(descriptor, data, size)
                    operation.set_reply(None, size=size + len(data))
            if random.random() < 0.5:
                set_lock(lock_descriptor, fcntl.LOCK_UN)
