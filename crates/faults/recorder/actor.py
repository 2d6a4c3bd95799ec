"""What the random workloads of all interfaces share. An actor runs one call at a time."""

import random
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from history import History, Json, Operation, describe_stat
from payload import generate_payload

WHOLE_FILE_BYTES = 1 << 30
RETRY_DELAY_SECONDS = 0.1
MAX_TASK_COUNT = 4
# How often an actor advances one of its tasks instead of starting an action.
TASK_STEP_PROBABILITY = 0.25

# An action of several steps, between which the actor runs others.
Task = Iterator[None]


def generate_id() -> int:
    return random.randrange(1 << 40, 1 << 48)


def generate_length(max_length: int) -> int:
    """Return a log-uniform number from 1 to `max_length`."""
    return int((max_length + 1) ** random.random())


@dataclass(eq=False)
class SharedFile:
    """A file that the actors of all recording processes use."""

    path: str
    weight: float
    max_offset: int
    max_write_bytes: int
    # The interfaces that write to it without a lock.
    writers: tuple[str, ...] = ()
    # The kind of advisory lock that its writers hold.
    lock_kind: str | None = None
    # The highest version that this process has received.
    recent_version: int = 0
    # The names and the versions of the tags that this process added last.
    tags: list[tuple[str, int]] = field(default_factory=list)

    def generate_data(self) -> bytes:
        limit = self.max_write_bytes
        return generate_payload(random.choice([generate_length(limit), random.randint(1, limit)]))

    def generate_offset(self) -> int:
        return random.randrange(self.max_offset)

    def generate_read_range(self) -> tuple[int, int]:
        if random.random() < 0.4:
            return 0, WHOLE_FILE_BYTES
        return self.generate_offset(), generate_length(self.max_offset)

    def choose_version(self, max_age: int) -> int:
        return max(self.recent_version + 1 - generate_length(max_age + 1), 0)

    def choose_selector(self) -> tuple[int | str | None, int | None]:
        """Return a selector, and the version that it must select unless that is the latest."""
        choice = random.random()
        if choice < 0.2 and self.tags:
            name, version = random.choice(self.tags)
            return name + random.choice(["", "*"]), version
        if choice < 0.45:
            version = self.choose_version(300) + 1
            return version, version
        return None, None


# Each action with its weight.
Actions = dict[Callable[[SharedFile], Task | None], float]


@dataclass
class Workload:
    history: History
    directory: str
    files: list[SharedFile]
    mean_pause_seconds: float
    # The path that an actor of this process has last tried to create, rename or remove.
    recent_path: str | None = None
    # The path that the publisher of each interface replaces.
    published_paths: dict[str, str] = field(default_factory=dict)


class Actor(ABC):
    interface: str
    # The exceptions by which the interface reports a failure.
    error_types: tuple[type[Exception], ...]

    def __init__(self, workload: Workload) -> None:
        self.workload = workload
        self.client_id = generate_id()
        self.tasks: list[Task] = []

    @abstractmethod
    def list_actions(self, file: SharedFile) -> Actions:
        """Return the actions on `file`."""

    @abstractmethod
    def classify_error(self, error: Exception, call: Json) -> str:
        """Return the error kind for the history."""

    def run_actions(self) -> None:
        while True:
            time.sleep(random.expovariate(1) * self.workload.mean_pause_seconds)
            try:
                if self.tasks and random.random() < TASK_STEP_PROBABILITY:
                    self._advance_task()
                else:
                    self._start_action()
            except self.error_types as error:
                if self.classify_error(error, "lookup") in ("Unavailable", "OutcomeUnknown"):
                    time.sleep(RETRY_DELAY_SECONDS)

    def choose_file(self) -> SharedFile:
        files = self.workload.files
        return random.choices(files, [file.weight for file in files])[0]

    def _start_action(self) -> None:
        file = self.choose_file()
        actions = self.list_actions(file)
        [action] = random.choices(list(actions), list(actions.values()))
        if (task := action(file)) is not None and len(self.tasks) < MAX_TASK_COUNT:
            self.tasks.append(task)

    def _advance_task(self) -> None:
        """The oldest task advances rarely, so that it spans several faults."""
        index = random.randrange(len(self.tasks))
        if index > 0 or random.random() < 0.1:
            task = self.tasks.pop(index)
            for _ in task:
                self.tasks.insert(index, task)
                return

    def start_operation(self, path: str, call: Json, **fields: Json) -> Operation:
        fields.update(client=self.client_id, interface=self.interface, path=path, call=call)
        return Operation(self.workload.history, **fields)

    @contextmanager
    def record_call(self, path: str, call: Json, opened_us: int = 0) -> Iterator[Operation]:
        """The body makes the call and sets its reply."""
        operation = self.start_operation(path, call, opened_us=opened_us)
        try:
            yield operation
        except self.error_types as error:
            operation.set_error(self.classify_error(error, call), str(error))
            raise

    def generate_path(self) -> str:
        return f"{self.workload.directory}/name-{generate_id():x}"

    def record_name_changes(
        self,
        create_path: Callable[[str], object],
        rename_path: Callable[[str, str], object],
        remove_path: Callable[[str], object],
    ) -> Task:
        path, target = self.generate_path(), self.generate_path()
        steps: list[tuple[str, Json, Callable[[], object]]] = [
            (path, "create", lambda: create_path(path)),
            (path, {"rename": {"target": target}}, lambda: rename_path(path, target)),
            (target, "remove", lambda: remove_path(target)),
        ]
        for source, call, change_name in steps:
            self.workload.recent_path = random.choice([source, target])
            with self.record_call(source, call) as operation:
                change_name()
                operation.set_reply(0)
            yield

    def record_lookup(self, has_path: Callable[[str], object]) -> None:
        if (path := self.workload.recent_path) is not None:
            with self.record_call(path, "lookup") as operation:
                if has_path(path):
                    operation.set_reply(0)
                else:
                    operation.set_error("NotFound", "the path is not listed")

    def record_published_size(self, get_size: Callable[[str], int]) -> None:
        for path in list(self.workload.published_paths.values()):
            with self.record_call(path, describe_stat("latest")) as operation:
                operation.set_reply(get_size(path))
