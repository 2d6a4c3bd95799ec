"""Recording clients for the files that only Python writes, so that each acknowledged write has a version number."""

import contextlib
import itertools
import math
import os
import time
from concurrent.futures import ThreadPoolExecutor

from cells import CELL_SIZE, encode_cells
from recorder import PROCESS_INDEX, ROLE, WORK_DIRECTORY, call_ids, client, is_running, record_call

import piecelog

HOT_FILES = {"/versioned/hot0": 300, "/versioned/hot1": 1500, "/versioned/hot2": 3000}


def choose_range(rng, cell_count, max_length=None):
    length = min(cell_count, int((max_length or cell_count) ** rng.random() + 0.5))
    return [rng.randrange(cell_count - length + 1), length]


def write_ranges(file, path, ranges, method="writev", **arguments):
    def send_write(call_id):
        data, parts = memoryview(encode_cells(call_id, sum(length for _, length in ranges))), []
        if method == "strided":
            (offset, length), stride = ranges[0], ranges[1][0] - ranges[0][0]
            return {
                "version": file.write_strided(
                    offset * CELL_SIZE, length * CELL_SIZE, stride * CELL_SIZE, data
                )
            }
        for offset, length in ranges:
            parts.append((offset * CELL_SIZE, data[: length * CELL_SIZE]))
            data = data[length * CELL_SIZE :]
        if method == "transaction":
            transaction = file.begin_transaction()
            for part in parts:
                transaction.write(*part)
            return {"version": transaction.commit()}
        return {"version": file.writev(parts, if_unchanged_since=arguments.get("since"))}

    return record_call("write", path, send_write, ranges=ranges, **arguments)


def append_cells(file, path, length):
    def send_append(call_id):
        result = file.append(encode_cells(call_id, length))
        return {"version": result.version, "offset": result.offset / CELL_SIZE}

    return record_call("append", path, send_append, length=length)


def read_range(file, path, offset=0, length=None, selector=None, stale=False, **arguments):
    return record_call(
        "read",
        path,
        lambda _: file.read(
            offset * CELL_SIZE, length and length * CELL_SIZE, selector, stale
        )._asdict(),
        offset=offset,
        length=length,
        selector=selector,
        stale=stale,
        **arguments,
    )


def read_status(file, path):
    def send_stat(_):
        status = file.stat()
        return {"version": status.version, "size": status.size / CELL_SIZE}

    return record_call("stat", path, send_stat)


class VersionedFile:
    """Random calls on a file that only Python clients use, so that each acknowledged write has a version number."""

    def __init__(self, rng, path, cell_count, file=None):
        self.rng, self.path, self.cell_count, self.file = (
            rng,
            path,
            cell_count,
            file or client.open(path),
        )
        self.version, self.tags, self.pins = 0, [], []

    def write_randomly(self, max_length=None):
        rng, file, path, choice = self.rng, self.file, self.path, self.rng.random()
        get_range = lambda: choose_range(
            rng, self.cell_count, max_length or (self.cell_count if rng.random() < 0.1 else 215)
        )
        if choice < 0.6:
            response = write_ranges(file, path, [get_range()])
        elif choice < 0.7:
            response = write_ranges(
                file, path, [get_range() for _ in range(3)], rng.choice(["writev", "transaction"])
            )
        elif choice < 0.8:
            offset, length = rng.randrange(self.cell_count - 200), rng.randint(1, 6)
            response = write_ranges(
                file,
                path,
                [[offset + row * (length + 3), length] for row in range(rng.randint(2, 20))],
                "strided",
            )
        elif choice < 0.9:
            response = write_ranges(file, path, [get_range()], since=self.version)
        elif choice < 0.99 or max_length:
            response = append_cells(file, path, rng.randint(1, 8))
        else:
            size = rng.randint(self.cell_count // 2, self.cell_count)
            response = record_call(
                "truncate",
                path,
                lambda _: {"version": file.truncate(size * CELL_SIZE)},
                new_size=size,
            )
        self.version = response.get("version", self.version)

    def read_pin(self, snapshot):
        return record_call(
            "read",
            self.path,
            lambda _: {"version": snapshot.version, "data": snapshot.read()},
            offset=0,
            length=None,
            selector=snapshot.version,
            held="pin",
        )

    def add_pin(self):
        def send_pin(_):
            self.pins.append(self.file.pin())
            return {"version": self.pins[-1].version, "size": self.pins[-1].size / CELL_SIZE}

        record_call("pin", self.path, send_pin)
        if len(self.pins) > 2:
            snapshot = self.pins.pop(0)
            self.read_pin(snapshot)
            record_call("unpin", self.path, lambda _: snapshot.close())

    def add_tag(self):
        name = f"tag-{next(call_ids)}"
        if "error" not in record_call(
            "tag", self.path, lambda _: {"version": self.file.add_tag(name)}, name=name
        ):
            self.tags.append(name)
        if len(self.tags) > 2:
            name = self.tags.pop(0)
            read_range(self.file, self.path, selector=name, held="tag")
            record_call(
                "untag", self.path, lambda _: self.file.remove_tag(name) and None, name=name
            )

    def copy_version(self, is_clone):
        """Clones or restores a tagged version. The record has its content, from a read that is itself checked."""
        source = self.tags and read_range(
            self.file, self.path, selector=self.rng.choice(self.tags), held="tag"
        )
        if not source or "error" in source:
            return None
        if not is_clone:
            record_call(
                "restore",
                self.path,
                lambda _: {"version": self.file.restore(source["version"])},
                content=source["runs"],
            )
            return None
        target, clones = f"/versioned/clone-{next(call_ids)}", []
        record_call(
            "clone",
            target,
            lambda _: clones.append(self.file.clone(target, source["version"])) or {"version": 1},
            content=source["runs"],
        )
        return VersionedFile(self.rng, target, self.cell_count, clones[0]) if clones else None

    def compare_versions(self):
        old = self.tags and read_range(
            self.file, self.path, selector=self.rng.choice(self.tags), held="tag"
        )
        new = read_range(self.file, self.path)
        if old and "runs" in old and "runs" in new:
            record_call(
                "diff",
                self.path,
                lambda _: {"byte_ranges": self.file.diff(old["version"], new["version"])},
                old=old["runs"],
                new=new["runs"],
            )

    def read_randomly(self):
        rng, file, path, choice = self.rng, self.file, self.path, self.rng.random()
        offset, length = (0, None) if rng.random() < 0.4 else choose_range(rng, self.cell_count)
        if choice < 0.6:
            self.version = read_range(file, path, offset, length, stale=choice < 0.25).get(
                "version", self.version
            )
        elif choice < 0.75:
            read_range(
                file,
                path,
                offset,
                length,
                max(1, self.version - int(300 ** rng.random())) if self.version else 0,
            )
        elif choice < 0.85:
            read_status(file, path)
        elif choice < 0.93 and self.tags:
            read_range(
                file,
                path,
                offset,
                length,
                rng.choice(self.tags),
                stale=rng.random() < 0.5,
                held="tag",
            )
        elif self.pins:
            self.read_pin(rng.choice(self.pins))


def open_despite_faults(path):
    """The short timeout of the minority client can elapse during its start."""
    while True:
        with contextlib.suppress(piecelog.UnavailableError):
            return client.open(path)


def run_hot_files(rng):
    files = [
        VersionedFile(rng, path, cell_count, open_despite_faults(path))
        for path, cell_count in HOT_FILES.items()
    ]
    while is_running():
        file, choice = rng.choices(files, [3, 2, 1])[0], rng.random()
        if choice < 0.5:
            file.write_randomly()
        elif choice < 0.96 or ROLE == "minority":
            file.read_randomly()
        else:
            rng.choice(
                [
                    file.add_pin,
                    file.add_tag,
                    file.add_tag,
                    file.compare_versions,
                    lambda: file.copy_version(False),  # noqa: B023
                ]
            )()
        time.sleep(rng.expovariate(60))


def run_quiet_files(rng):
    """Fills a file, leaves it unchanged until it is sealed, and then reads, tags, clones, restores and overwrites it."""
    path, cell_count = f"/versioned/quiet-{next(call_ids)}", rng.choice([2200, 5000, 9000])
    files = [VersionedFile(rng, path, cell_count, client.create(path))]
    piece_length = rng.choice([40, 100, 1100])
    for offset in range(0, cell_count, piece_length):
        write_ranges(files[0].file, path, [[offset, piece_length]])
    use_quiet_files(rng, files)


def run_migrated_files(rng):
    """Continues with the quiet files, clones and tags of the previous release."""
    files = []
    for entry in client.list("/versioned"):
        kind, _, call_id = entry.name.partition("-")
        if kind in ("quiet", "clone") and int(call_id) >> 24 < PROCESS_INDEX:
            files.append(file := VersionedFile(rng, f"/versioned/{entry.name}", 2200))
            file.tags = [tag.name for tag in file.file.list_tags()]
    assert files, "the previous release has left no quiet file"
    use_quiet_files(rng, files)


def use_quiet_files(rng, files):
    # The previous release has no trash.
    max_file_count = math.inf if ROLE == "previous-quiet" else max(3, len(files))
    while is_running():
        deadline = time.monotonic() + rng.uniform(3, 12)
        while is_running() and time.monotonic() < deadline:
            time.sleep(0.5)
            rng.choice(files).read_randomly()
        for file in list(files):
            read_range(file.file, file.path)
            rng.choice([file.add_tag, file.add_tag, file.add_pin])()
            file.compare_versions()
            if rng.random() < 0.7 and (clone := file.copy_version(rng.random() < 0.6)):
                files.append(clone)
            for _ in range(rng.choice([0, 2, 10, 60])):
                file.write_randomly(rng.choice([None, 5, 100]))
            read_range(file.file, file.path)
        while len(files) > max_file_count:
            file = files.pop(rng.randrange(len(files)))
            read_range(file.file, file.path)
            record_call("remove", file.path, lambda _: client.remove(file.path))  # noqa: B023
            for snapshot in file.pins:
                file.read_pin(snapshot)
                snapshot.close()


def remove_file(file, method):
    """Removes the only name of a file, which is also the only entry of its directory."""
    if method == "tree":
        client.remove_tree(os.path.dirname(file.path))
    elif method == "rename":
        client.create(replacement := f"/temporary/{next(call_ids)}")
        client.rename(replacement, file.path, replace=True)
        client.remove(file.path)
    elif method == "mount":
        local_path = f"{WORK_DIRECTORY}/plain{file.path}"
        response = record_call("unlink", file.path, lambda _: os.unlink(local_path), mount="plain")
        # The checker requires a crash of the mount for this error, which leaves the outcome unknown.
        if "error" in response:
            with contextlib.suppress(piecelog.NotFoundError):
                client.remove(file.path)
    else:
        client.remove(file.path)


def run_trashed_files(rng):
    """Removes a file with or without tags, and restores it after the retention window or leaves it for the final client."""
    while is_running():
        path = f"/versioned/trash-{next(call_ids)}/file"
        file = VersionedFile(rng, path, 250, client.create(path))
        method = rng.choice(["remove", "tree", "rename", "mount", "racing-tag", "racing-tag"])
        for _ in range(3):
            file.write_randomly(100)
            if method != "racing-tag" and rng.random() < 0.5:
                file.add_tag()
        with ThreadPoolExecutor() as pool:
            removal = pool.submit(
                record_call,
                "remove",
                path,
                lambda _: remove_file(file, method),  # noqa: B023
                method=method,
            )
            if method == "racing-tag":
                time.sleep(rng.expovariate(100))
                file.add_tag()
            removal.result()
        time.sleep(rng.uniform(0, 6))
        if method == "rename" and file.tags:
            # A replaced file stays usable while it is in the trash.
            file.write_randomly(100)
            read_range(file.file, path)
        if rng.random() < 0.7 and "error" not in record_call(
            "restore-trash",
            path,
            lambda _: {"paths": client.restore_from_trash(path)},  # noqa: B023
        ):
            file.file = client.open(path)
            read_range(file.file, path)
            for name in file.tags:
                read_range(file.file, path, selector=name, held="tag")
            file.write_randomly(100)


def run_probes(rng):
    """Connects, creates a name, writes an inline, a replicated and a coded piece, and reads all earlier ones.

    The runner keeps nodes down until a round that began after their failure is complete.
    """
    path, offset = "/versioned/probe", 0

    def send_probe(call_id):
        nonlocal offset
        with piecelog.connect(timeout=60.0) as new_client:
            new_client.create(f"/temporary/{call_id}")
            new_client.remove(f"/temporary/{call_id}")
            file, responses = new_client.create(path, exist_ok=True), []
            for length in (2, 9, 30):
                responses.append(write_ranges(file, path, [[offset, length]]))
                offset = (offset + length) % 3000
            responses.append(read_range(file, path))
            responses += [read_range(new_client.open(other), other) for other in HOT_FILES]
        return next(({"error": item["error"]} for item in responses if "error" in item), None)

    while is_running():
        start = time.monotonic()
        if "error" not in record_call("probe", "/probes", send_probe):
            with open(f"{WORK_DIRECTORY}/probe.new", "w") as output:
                output.write(str(start))
            os.rename(output.name, f"{WORK_DIRECTORY}/probe")
        time.sleep(rng.uniform(0.2, 0.6))


def run_version_log(_, path):
    """Records the kind and length of each version, which tells the checker which unacknowledged write may have created it."""
    file, last_version = client.open(path), 0
    while is_running():
        time.sleep(0.25)
        response = record_call(
            "log",
            path,
            lambda _: {
                "entries": [
                    [entry.version, entry.kind, entry.written_bytes / CELL_SIZE]
                    for entry in file.list_versions(500)
                    if entry.version > last_version  # noqa: B023
                ]
            },
        )
        last_version = max([last_version] + [entry[0] for entry in response.get("entries", [])])


def run_watch(_, path):
    for version in client.open(path).watch():
        if not is_running():
            return
        record_call("watch", path, lambda _: {"version": version})  # noqa: B023
        time.sleep(0.05)


def run_rank(rng, rank, barrier):
    """Each of three ranks writes and joins a collective tag. After some steps, rank 0 restores that tag and fences the other ranks."""
    path = "/versioned/collective"
    file, handle_id = client.create(path, exist_ok=True), None
    for step in itertools.count():
        if step % 5 == 0:
            handle_id = next(call_ids)
            file = client.open(path)
            record_call("open", path, lambda _: None, handle=handle_id)
        write_ranges(file, path, [[rank * 90, 100]], handle=handle_id)
        name = f"step-{step}"
        record_call(
            "tag",
            path,
            lambda _: {"version": file.add_tag(name, rank=rank, rank_count=3)},  # noqa: B023
            name=name,
            rank=rank,
        )
        source = read_range(file, path, selector=name, held="tag")
        if step % 5 == 4:
            barrier.wait()
            if rank == 0:
                record_call(
                    "restore",
                    path,
                    lambda _: {"version": file.restore(name, fence=True)},  # noqa: B023
                    content=source["runs"],
                    handle=handle_id,
                    fence=True,
                )
            for _ in range(3):
                write_ranges(file, path, [[rank * 90, 50]], handle=handle_id)
        time.sleep(rng.uniform(0, 0.3))
        barrier.wait()
        if not barrier.is_running:
            return
