"""Recording clients. Usage: clients.py WORK_DIRECTORY SEED PROCESS_INDEX ROLE. Offsets and lengths in the record count cells."""

import contextlib
import ctypes
import errno
import fcntl
import itertools
import os
import random
import stat
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import tree_clients
from cells import CELL_SIZE, encode_cells
from recorder import (
    MOUNTS,
    PROCESS_INDEX,
    ROLE,
    SEED,
    WORK_DIRECTORY,
    call_ids,
    client,
    is_running,
    record_call,
)

import piecelog

HOT_FILES = {"/versioned/hot0": 300, "/versioned/hot1": 1500, "/versioned/hot2": 3000}
MIXED_FILES = {
    "/mixed/contended": 300,
    "/mixed/buffered0": 60,
    "/mixed/buffered1": 300,
    "/mixed/buffered2": 100,
    "/mixed/buffered3": 40,
    "/mixed/buffered4": 200,
    "/mixed/large": 2500,
    "/mixed/mpi": 300,
}
MUTATORS = {
    "plain": ["plain"],
    "writeback": ["writeback"],
    "python": ["python"],
    "serial": ["plain", "writeback", "python"],
    "racing": ["plain", "writeback", "python"],
    "tree": ["python", "plain"],
    "large": ["plain", "writeback", "python"],
}
NAMES = "abcd"
# These constant entries of /names/large make a mount fill its name cache in parts.
CONSTANT_NAMES = {f"{name}{index:02}" for name in "0" + NAMES for index in range(30)}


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
        while len(files) > 3:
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
        try:
            os.unlink(f"{WORK_DIRECTORY}/plain{file.path}")
        except OSError as error:
            if error.errno != errno.EIO:
                raise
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


def run_unlinked_files(rng):
    """Uses a new file of a mount that another client removes as soon as its name exists."""

    def remove_new_file(path, creation):
        while True:
            is_last_attempt = creation.done()
            with contextlib.suppress(piecelog.NotFoundError):
                return client.remove(path)
            if is_last_attempt:
                return None
            time.sleep(0.002)

    def use_file(call_id):
        path = f"/unlinked/{call_id}"
        with ThreadPoolExecutor() as pool:
            creation = pool.submit(open, f"{WORK_DIRECTORY}/{ROLE}{path}", "x+b", 0)
            remove_new_file(path, creation)
        with creation.result() as stream:
            time.sleep(rng.choice([0, 0.7]))
            stream.write(encode_cells(call_id, 20))
            os.fsync(stream.fileno())
            time.sleep(rng.choice([0, 0.7, 3]))
            data, start = os.pread(stream.fileno(), 30 * CELL_SIZE, 0), time.monotonic()
            return {
                "data": data,
                "link_count": os.fstat(stream.fileno()).st_nlink,
                "fstat_duration": time.monotonic() - start,
            }

    while is_running():
        record_call("use-unlinked", "/unlinked", use_file, cell_count=20)
        time.sleep(0.2)


def read_indirectly(rng, file, path):
    """Selects the latest version with another call than read. Each must include the buffered writes of a mount."""
    method = rng.choice(
        ["stat", "stat-path", "log", "pin", "pin-path", "tag", "clone"]
        + ["directory-tag"] * path.endswith(("buffered0", "buffered1"))
    )

    def send_call(call_id):
        if method in ("stat", "stat-path", "log"):
            status = (
                file.stat()
                if method == "stat"
                else client.stat(path)
                if method == "stat-path"
                else file.list_versions(1)[0]
            )
            return {"version": status.version, "size": status.size / CELL_SIZE}
        if method == "clone":
            clone, end = file.clone(f"/temporary/{call_id}"), time.monotonic()
            response = {"end": end, "data": clone.read().data}
            client.remove(clone.path)
            return response
        if method == "directory-tag":
            client.add_directory_tag("/mixed", name := f"tag-{call_id}")
            end = time.monotonic()
            with client.pin(path.replace("/mixed", f"/mixed@{name}")) as snapshot:
                response = {"end": end, "data": snapshot.read()}
            client.remove_directory_tag("/mixed", name)
            return response
        if method == "tag":
            file.add_tag(name := f"tag-{call_id}")
            response = dict(end=time.monotonic(), **file.read(version=name)._asdict())
            file.remove_tag(name)
            return response
        with file.pin() if method == "pin" else client.pin(path) as snapshot:
            return {"end": time.monotonic(), "version": snapshot.version, "data": snapshot.read()}

    record_call(
        "stat" if method in ("stat", "stat-path", "log") else "read",
        path,
        send_call,
        offset=0,
        length=None,
        method=method,
    )


def run_mixed_file(rng, path, cell_count):
    is_buffered = "buffered" in path or "large" in path
    file, descriptors, local_path = client.open(path), [], f"{WORK_DIRECTORY}/{ROLE}{path}"
    descriptor_id = None

    def write_descriptor(call_id, offset, length):
        data = encode_cells(call_id, length)
        count = (
            os.pwritev(descriptors[0], [data], 0, os.RWF_APPEND)
            if offset is None
            else os.pwrite(descriptors[0], data, offset * CELL_SIZE)
        )
        return None if count == len(data) else {"error": "ShortWrite"}

    def read_snapshot(_):
        with open(local_path, "rb", buffering=0) as snapshot:
            end = time.monotonic()
            first_part = snapshot.read(30 * CELL_SIZE)
            time.sleep(0.05)
            return {"end": end, "data": first_part + snapshot.read()}

    def read_size(is_listed):
        if is_listed:
            os.listdir(os.path.dirname(local_path))
        return {"size": os.stat(local_path).st_size / CELL_SIZE}

    def close_descriptor():
        record_call("close", path, lambda _: os.close(descriptors.pop()), descriptor=descriptor_id)

    while is_running():
        # One write-back mount at a time writes often, so that it buffers. For buffered0, the two alternate.
        owner = "writeback2" if path.endswith("0") and time.monotonic() % 12 < 6 else "writeback"
        is_owner = is_buffered and owner == ROLE
        write_share = 0.7 if is_owner else 0.06 if is_buffered else 0.5
        call_rate = (
            8
            if "large" in path and is_owner
            else 30
            if is_owner
            else 0.3
            if path.endswith(("2", "3", "4"))
            else 1.5
            if is_buffered
            else 10
        )
        time.sleep(min(8, rng.expovariate(call_rate)))
        choice, (offset, length) = rng.random(), choose_range(rng, cell_count)
        is_write, is_append = rng.random() < write_share, rng.random() < 0.1
        if not is_write and rng.random() < 0.6:
            offset, length = 0, cell_count + 1000
        if ROLE == "python":
            if is_write:
                append_cells(file, path, 1) if is_append else write_ranges(
                    file, path, [[offset, length]]
                )
            else:
                read_indirectly(rng, file, path) if choice < 0.6 else read_range(
                    file, path, offset, length
                )
            continue
        if not descriptors:
            descriptor_id = next(call_ids)
            record_call("open", path, lambda _: descriptors.append(os.open(local_path, os.O_RDWR)))
            continue
        if is_write and is_append:
            response = record_call(
                "append",
                path,
                lambda call_id: write_descriptor(call_id, None, 1),
                length=1,
                descriptor=descriptor_id,
            )
        elif is_write:
            response = record_call(
                "write",
                path,
                lambda call_id: write_descriptor(call_id, offset, length),  # noqa: B023
                ranges=[[offset, length]],
                descriptor=descriptor_id,
            )
        elif choice < 0.05:
            response = record_call(
                "fsync", path, lambda _: os.fsync(descriptors[0]), descriptor=descriptor_id
            )
        elif choice < 0.08:
            response = {"error": "close"}
        elif choice < 0.14:
            response = record_call("stat", path, lambda _: read_size(rng.random() < 0.5))
        elif choice < 0.22:
            response = record_call(
                "read", path, read_snapshot, offset=0, length=None, snapshot=True
            )
        else:
            response = record_call(
                "read",
                path,
                lambda _: {
                    "data": os.pread(descriptors[0], length * CELL_SIZE, offset * CELL_SIZE)  # noqa: B023
                },
                offset=offset,
                length=length,
                descriptor=descriptor_id,
            )
        if "error" in response:
            close_descriptor()
    if descriptors:
        close_descriptor()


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


def run_replacements(rng):
    """Publishes a file of 24 cells through write, close and rename, while all clients read its path."""
    path = "/published/file"
    local_path = f"{WORK_DIRECTORY}/{ROLE}{path}"

    def read_published(_):
        delay = rng.choice([0, 0, 0.05, 0.3])
        if ROLE not in MOUNTS:
            with client.pin(path) as snapshot:
                end = time.monotonic()
                time.sleep(delay)
                return {"end": end, "data": snapshot.read()}
        descriptor, end = os.open(local_path, os.O_RDONLY), time.monotonic()
        try:
            time.sleep(delay)
            data = os.read(descriptor, 100 * CELL_SIZE)
            try:
                assert os.fstat(descriptor).st_size == len(data)
            except OSError as error:
                # The error is a call of its own, so that the data is still checked.
                failure = {"error": "Fstat" + errno.errorcode[error.errno]}
                record_call("read", path, lambda _: failure, offset=0, length=None)
            return {"end": end, "data": data}
        finally:
            os.close(descriptor)

    def publish_file(call_id):
        data = encode_cells(call_id, 24)
        with open(f"{local_path}-{call_id}", "wb", buffering=0) as output:
            output.writelines(
                data[offset:][: 6 * CELL_SIZE] for offset in range(0, len(data), 6 * CELL_SIZE)
            )
        os.rename(output.name, local_path)

    while is_running():
        time.sleep(rng.expovariate(15))
        if ROLE in MOUNTS and rng.random() < 0.15:
            record_call("write", path, publish_file, ranges=[[0, 24]])
        else:
            record_call("read", path, read_published, offset=0, length=None)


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


def run_mpi_file(rng):
    """Uses the ABI of MPICH. The runner preloads the MPI-IO layer. Without it, a strided write would be several versions."""
    mpi, handle, path = ctypes.CDLL(None), ctypes.c_void_p(), "/mixed/mpi"
    comm_self, byte_type, info_null, status = (
        0x44000001,
        0x4C00010D,
        0x1C000000,
        (ctypes.c_int * 5)(),
    )
    assert mpi.MPI_Init(None, None) == 0
    assert (
        mpi.MPI_File_open(
            comm_self, f"{WORK_DIRECTORY}/plain{path}".encode(), 8, info_null, ctypes.byref(handle)
        )
        == 0
    )
    while is_running():
        time.sleep(rng.expovariate(20))
        offset, length, row_count, view = (
            rng.randrange(100),
            rng.randint(1, 8),
            rng.randint(1, 18),
            ctypes.c_int(),
        )
        is_write = rng.random() < 0.6
        mpi.MPI_Type_vector(
            row_count, length * CELL_SIZE, (length + 3) * CELL_SIZE, byte_type, ctypes.byref(view)
        )
        mpi.MPI_Type_commit(ctypes.byref(view))
        assert (
            mpi.MPI_File_set_view(
                handle,
                ctypes.c_int64(offset * CELL_SIZE),
                byte_type,
                view if is_write else byte_type,
                b"native",
                info_null,
            )
            == 0
        )

        def transfer_cells(call_id):
            data = (
                encode_cells(call_id, length * row_count)  # noqa: B023
                if is_write  # noqa: B023
                else ctypes.create_string_buffer(200 * CELL_SIZE)
            )
            code = (mpi.MPI_File_write_at if is_write else mpi.MPI_File_read_at)(  # noqa: B023
                handle, ctypes.c_int64(0), data, len(data), byte_type, status
            )
            return {"error": f"MPI{code}"} if code else None if is_write else {"data": data.raw}  # noqa: B023

        if is_write:
            record_call(
                "write",
                path,
                transfer_cells,
                ranges=[[offset + row * (length + 3), length] for row in range(row_count)],
            )
        else:
            record_call("read", path, transfer_cells, offset=offset, length=200)
        mpi.MPI_Type_free(ctypes.byref(view))
    mpi.MPI_File_close(ctypes.byref(handle))


def observe_name(rng, directory):
    path, name, choice = f"/names/{directory}", rng.choice(NAMES), rng.random()
    local_path = f"{WORK_DIRECTORY}/{ROLE}{path}"

    def read_entry(_):
        status = os.lstat(f"{local_path}/{name}")
        if stat.S_ISLNK(status.st_mode):
            return {"entry": "link"}
        return {
            "entry": "file",
            "inode": status.st_ino,
            "mode": stat.S_IMODE(status.st_mode),
            "link_count": status.st_nlink,
        }

    def list_names(_):
        names = (
            os.listdir(local_path)
            if ROLE in MOUNTS
            else [entry.name for entry in client.list(path)]
        )
        if directory != "large":
            return {"names": sorted(names)}
        # A constant name that is absent or repeated becomes part of the result, which then matches no state.
        return {
            "names": sorted(
                name
                for name in CONSTANT_NAMES | set(names)
                for _ in range(abs(names.count(name) - (name in CONSTANT_NAMES)))
            )
        }

    if ROLE not in MOUNTS or choice < (0.01 if directory == "large" else 0.15):
        record_call("list", path, list_names)
    elif directory == "large" and choice > 0.6:
        name = rng.choice(sorted(CONSTANT_NAMES))
        record_call("lstat-constant", path, read_entry, name=name)
    elif directory == "tree":
        record_call(
            "traverse", path, lambda _: os.lstat(f"{local_path}/{name}/leaf") and None, name=name
        )
    elif choice < 0.3:
        record_call(
            "readlink", path, lambda _: {"target": os.readlink(f"{local_path}/{name}")}, name=name
        )
    else:
        record_call("lstat", path, read_entry, name=name)


def change_name(rng, directory):
    path, (name, target), mode = (
        f"/names/{directory}",
        rng.sample(NAMES, 2),
        0o600 | rng.randrange(0o200),
    )
    is_mount = ROLE in MOUNTS
    base = f"{WORK_DIRECTORY}/{ROLE}{path}" if is_mount else path
    source_path, target_path, link_target = (
        f"{base}/{name}",
        f"{base}/{target}",
        f"target-{next(call_ids)}",
    )

    def create_file(_):
        descriptor = os.open(source_path, os.O_CREAT | os.O_EXCL | os.O_WRONLY, mode)
        try:
            return {"inode": os.fstat(descriptor).st_ino}
        except OSError as error:
            return {"error": "Fstat" + errno.errorcode[error.errno]}
        finally:
            os.close(descriptor)

    # Linux resolves the path of link and chmod in a separate request, so they run only where changes are serialized.
    kinds = (
        ["rename"]
        if directory == "tree"
        else ["rename", "unlink", "symlink"]
        + ["create", "create"] * is_mount
        + (["link"] + ["chmod"] * is_mount) * (directory != "racing")
    )
    functions = {
        "rename": lambda _: (
            os.rename(source_path, target_path)
            if is_mount
            else client.rename(source_path, target_path, replace=True)
        ),
        "unlink": lambda _: (os.unlink if is_mount else client.remove)(source_path),
        "symlink": lambda _: (os.symlink if is_mount else client.create_symbolic_link)(
            link_target, source_path
        ),
        "link": lambda _: (
            os.link(source_path, target_path, follow_symlinks=False)
            if is_mount
            else client.create_hard_link(source_path, target_path)
        ),
        "chmod": lambda _: os.chmod(source_path, mode),
        "create": create_file,
    }
    kind = rng.choice(kinds)
    record_call(
        kind,
        path,
        functions[kind],
        name=name,
        target=link_target if kind == "symlink" else target,
        mode=mode,
    )


def run_names(rng, directory):
    lock = open(f"{WORK_DIRECTORY}/{directory}.lock", "w")  # noqa: SIM115
    while is_running():
        time.sleep(rng.expovariate(25 if ROLE in MOUNTS else 10))
        # Intervals without changes let the mounts fill their caches.
        change_share = 0.4 if time.monotonic() % 5 < 2.5 else 0.03
        if ROLE not in MUTATORS[directory] or rng.random() > change_share:
            observe_name(rng, directory)
        elif directory in ("serial", "large"):
            fcntl.flock(lock, fcntl.LOCK_EX)
            change_name(rng, directory)
            fcntl.flock(lock, fcntl.LOCK_UN)
        else:
            change_name(rng, directory)


def create_files(_):
    for path, cell_count in (HOT_FILES | MIXED_FILES).items():
        write_ranges(client.create(path), path, [[0, cell_count]])
    for directory in MUTATORS:
        client.create_directory(f"/names/{directory}")
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(client.create, (f"/names/large/{name}" for name in CONSTANT_NAMES)))
    client.create_directory("/unlinked")
    tree_clients.create_trees()
    client.create("/names/tree/a/leaf")
    write_ranges(client.create("/published/file"), "/published/file", [[0, 24]])


def read_file_and_tags(path):
    file = client.open(path)
    read_range(file, path)
    for tag in file.list_tags():
        read_range(file, path, selector=tag.name, held="tag")


def read_everything(rng):
    if client.list_trash("/versioned"):
        client.restore_from_trash("/versioned")
    with ThreadPoolExecutor(8) as pool:
        for directory in ("/versioned", "/mixed"):
            paths = [f"{directory}/{path}" for path in tree_clients.list_files(directory)]
            list(pool.map(read_file_and_tags, paths))
        list(pool.map(tree_clients.read_final_trees, tree_clients.TREES))
    read_range(client.open("/published/file"), "/published/file")
    for directory in MUTATORS:
        observe_name(rng, directory)


def run_thread(thread_index, function, *arguments):
    try:
        function(random.Random(f"{SEED}-{PROCESS_INDEX}-{thread_index}"), *arguments)
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        os._exit(1)


os.umask(0)
shared_tasks = (
    [(run_mixed_file, *item) for item in MIXED_FILES.items()]
    + [(run_names, directory) for directory in MUTATORS]
    + [(run_replacements,)]
    + [(tree_clients.run_selections,)]
    + [(run_unlinked_files,)] * (ROLE in MOUNTS)
)
barrier = threading.Barrier(3, lambda: setattr(barrier, "is_running", is_running()))
tasks = {
    "setup": [(create_files,)],
    "final": [(read_everything,)],
    "hot": [(run_hot_files,)] * 2,
    "minority": [(run_hot_files,)] * 3,
    "quiet": [(run_quiet_files,)] * 6 + [(run_version_log, path) for path in HOT_FILES],
    "mpi": [(run_mpi_file,)],
    "probe": [(run_probes,)],
    "changes": [(tree_clients.run_changes, tree) for tree in tree_clients.TREES]
    + [(run_trashed_files,)] * 3,
    "tags": [
        (function, tree)
        for function in (tree_clients.run_tags, tree_clients.run_copy_reads)
        for tree in tree_clients.TREES
    ],
    "ranks": [(run_rank, rank, barrier) for rank in range(3)],
}.get(ROLE, shared_tasks)
threads = [
    threading.Thread(target=run_thread, args=(index, *task)) for index, task in enumerate(tasks)
]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
os._exit(0)
