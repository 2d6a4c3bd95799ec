"""Recording clients for the files that mounts, MPI-IO and Python share."""

import contextlib
import ctypes
import errno
import fcntl
import functools
import os
import time
from concurrent.futures import ThreadPoolExecutor

from cells import CELL_SIZE, encode_cells
from recorder import MOUNTS, ROLE, WORK_DIRECTORY, call_ids, client, is_running, record_call
from version_clients import HOT_FILES, append_cells, choose_range, read_range, write_ranges

import piecelog

LOCKED_FILES = ("/locks/flock", "/locks/fcntl")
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
            data = os.pread(stream.fileno(), 30 * CELL_SIZE, 0)
            return {"data": data, "link_count": os.fstat(stream.fileno()).st_nlink}

    while is_running():
        record_call("use-unlinked", "/unlinked", use_file, cell_count=20, has_writes=True)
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


def copy_cells(source, target, length, source_offset, target_offset):
    """Calls copy_file_range once. Returns an error response if it copies less than `length` cells."""
    sizes = (length * CELL_SIZE, source_offset * CELL_SIZE, target_offset * CELL_SIZE)
    return (
        None if os.copy_file_range(source, target, *sizes) == sizes[0] else {"error": "ShortWrite"}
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

    def copy_into_descriptor(call_id, offset, length):
        source_path = f"/temporary/{call_id}"
        client.create(source_path).write(0, encode_cells(call_id, length))
        try:
            with open(f"{WORK_DIRECTORY}/{ROLE}{source_path}", "rb", buffering=0) as source:
                return copy_cells(source.fileno(), descriptors[0], length, 0, offset)
        finally:
            client.remove(source_path)

    def read_snapshot(_):
        with open(local_path, "rb", buffering=0) as snapshot:
            end = time.monotonic()
            first_part = snapshot.read(30 * CELL_SIZE)
            time.sleep(0.05)
            return {"end": end, "data": first_part + snapshot.read()}

    def read_size(is_listed):
        try:
            if is_listed:
                os.listdir(os.path.dirname(local_path))
        except OSError as error:
            # A crash of the mount can fail a listing, but not the stat.
            return {"kind": "list", "error": errno.errorcode[error.errno]}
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
        elif is_write and choice < 0.02 and "mpi" not in path:
            response = record_call(
                "truncate",
                path,
                lambda _: os.ftruncate(descriptors[0], (offset + length) * CELL_SIZE),  # noqa: B023
                new_size=offset + length,
                descriptor=descriptor_id,
            )
        elif is_write:
            send_write = copy_into_descriptor if choice < 0.05 else write_descriptor
            response = record_call(
                "write",
                path,
                lambda call_id: send_write(call_id, offset, length),  # noqa: B023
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


def run_numbered_reads(rng):
    """Reads `NAME@VERSION` of a hot file through concurrent descriptors, and copies it within the mount.

    Python reads each copy twice, the second time after the source version has expired.
    """

    def read_rows(snapshot, path, offset, length, row_count):
        selection = {"selector": snapshot.version, "length": length}
        with contextlib.ExitStack() as stack:
            get_descriptor = functools.cache(lambda: open_version(stack, snapshot, path))
            for start in range(offset, offset + row_count * (length + 3), length + 3):
                record_call(
                    "read",
                    path,
                    lambda _, start=start: {
                        "version": snapshot.version,
                        "data": os.pread(get_descriptor(), length * CELL_SIZE, start * CELL_SIZE),
                    },
                    offset=start,
                    **selection,
                )

    def open_version(stack, snapshot, path):
        descriptor = os.open(f"{WORK_DIRECTORY}/{ROLE}{path}@{snapshot.version}", os.O_RDONLY)
        stack.callback(os.close, descriptor)
        return descriptor

    def read_copy(copy_path, version):
        result = client.open(copy_path).read()
        return {"version": version, "data": result.data, "copy_version": result.version}

    def create_copy(snapshot, path, copy_path, offset, length):
        with contextlib.ExitStack() as stack:
            source = open_version(stack, snapshot, path)
            with open(f"{WORK_DIRECTORY}/{ROLE}{copy_path}", "xb", buffering=0) as target:
                failure = copy_cells(source, target.fileno(), length, offset, 0)
        return failure or read_copy(copy_path, snapshot.version)

    def use_version(path):
        with client.pin(path) as snapshot, ThreadPoolExecutor() as pool:
            cell_count, copy_path = snapshot.size // CELL_SIZE, f"/temporary/{next(call_ids)}"
            offset, length = (
                choose_range(rng, cell_count) if rng.random() < 0.5 else (0, cell_count)
            )
            selection = {"selector": snapshot.version, "offset": offset, "length": length}
            reads = [
                pool.submit(read_rows, snapshot, path, 0, cell_count + 1, 1),
                pool.submit(read_rows, snapshot, path, *choose_range(rng, cell_count, 20), 12),
            ]
            response = record_call(
                "read",
                path,
                lambda _: create_copy(snapshot, path, copy_path, offset, length),
                has_writes=True,
                **selection,
            )
            for read in reads:
                read.result()
        time.sleep(rng.uniform(0, 5))
        if "error" not in response:
            version = selection["selector"]
            record_call("read", path, lambda _: read_copy(copy_path, version), **selection)
            client.remove(copy_path)

    while is_running():
        use_version(rng.choice(list(HOT_FILES)))


def run_locked_updates(rng, path):
    """Reads and then overwrites a file under an exclusive lock, which only the unlock has to commit."""
    set_lock = fcntl.flock if path.endswith("flock") else fcntl.lockf

    def update_file(call_id):
        with open(f"{WORK_DIRECTORY}/{ROLE}{path}", "r+b", buffering=0) as stream:
            set_lock(stream, fcntl.LOCK_EX)
            start = time.monotonic()
            data = os.pread(stream.fileno(), 10 * CELL_SIZE, 0)
            # Buffering starts at the second write.
            for content in (bytes(CELL_SIZE), encode_cells(call_id, 1)):
                os.pwrite(stream.fileno(), content, 0)
                time.sleep(rng.expovariate(30))
            end = time.monotonic()
            set_lock(stream, fcntl.LOCK_UN)
            time.sleep(rng.choice([0, 0.1]))
        return {"lock_interval": [start, end], "data": data}

    while is_running():
        record_call("locked-update", path, update_file, has_writes=True)
        time.sleep(rng.expovariate(5))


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
            record_call("write", path, publish_file, ranges=[[0, 24]], has_writes=True)
        else:
            record_call("read", path, read_published, offset=0, length=None)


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
