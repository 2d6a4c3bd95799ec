"""A shared `fcntl` lock excludes writers' locks, and reads under it reflect all earlier writes."""

import errno
import fcntl
import mmap
import os
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import pytest
from mount_calls import FLOCK_STRUCTURE, MIB, WITHOUT_PTRACE, expect_error, read_with_sendfile
from process_helpers import pause_processes


@contextmanager
def open_in_another_process(path, statement):
    """The process runs `statement` on `stream`, and prints the content after a line of input."""
    script = f"""import fcntl, sys
stream = open(sys.argv[1])
{statement}
print(flush=True), sys.stdin.readline(), print(stream.read(), end="")"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script, path], **pipes) as process:
        assert process.stdout.readline() == b"\n"
        yield process


def test_shared_lock_of_the_role_reader_conflicts_with_writers(path, reader_mount, file):
    with path.open("r+b") as writer:
        with open(f"{reader_mount.path}{file.path}", "rb") as reader:
            fcntl.lockf(writer, fcntl.LOCK_EX, 10, 0)
            with pytest.raises(BlockingIOError):
                fcntl.lockf(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
            query = FLOCK_STRUCTURE.pack(fcntl.F_RDLCK, 0, 0, 0, 0)
            conflict = FLOCK_STRUCTURE.unpack(fcntl.fcntl(reader, fcntl.F_GETLK, query))
            assert conflict == (fcntl.F_WRLCK, 0, 0, 10, os.getpid())

            fcntl.lockf(reader, fcntl.LOCK_SH | fcntl.LOCK_NB, 20, 10)
            fcntl.lockf(reader, fcntl.LOCK_UN, 10, 10)
            fcntl.lockf(writer, fcntl.LOCK_EX | fcntl.LOCK_NB, 20, 0)
            with pytest.raises(BlockingIOError):
                fcntl.lockf(writer, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.lockf(writer, fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.parametrize("lock_mode", [None, "rb", "r+b"], ids=["own", "reader", "writer"])
def test_reads_of_the_process_reflect_the_writes_before_an_sqlite_lock(path, file, lock_mode):
    file.write(0, b"old")
    with (
        path.open("rb") as reader,
        path.open(lock_mode or "rb") as other,
        mmap.mmap(reader.fileno(), 1, access=mmap.ACCESS_READ) as mapping,
    ):
        assert mapping[:] == b"o"
        for data in (b"new", b"large" * MIB, b"other" * MIB, b"x"):
            file.truncate(0)
            file.write(0, data)
            fcntl.lockf(other if lock_mode else reader, fcntl.LOCK_SH, 510, (1 << 30) + 2)
            assert mapping[:] == data[:1]
            assert read_with_sendfile(reader.fileno()) == data[:MIB]
            assert os.pread(reader.fileno(), 6 * MIB, 0) == data
            assert os.fstat(reader.fileno()).st_size == len(data)


def test_lock_keeps_selected_versions_and_the_versions_of_other_processes(path, file):
    file.write(0, b"old")
    with (
        open_in_another_process(path, "") as process,
        path.open("rb") as reader,
        open(f"{path}@1", "rb") as selected,
    ):
        file.write(0, b"new!")
        fcntl.lockf(selected, fcntl.LOCK_SH)
        assert os.fstat(reader.fileno()).st_size == 3
        fcntl.lockf(reader, fcntl.LOCK_SH)
        assert (reader.read(), selected.read()) == (b"new!", b"old")
        assert process.communicate()[0] == b"old"


def test_lock_relative_to_the_end_uses_the_latest_size(paths, file):
    with paths[0].open("rb") as reader, paths[1].open("r+b") as writer:
        file.truncate(100)
        fcntl.lockf(reader, fcntl.LOCK_SH, 0, 0, os.SEEK_END)
        fcntl.lockf(writer, fcntl.LOCK_EX | fcntl.LOCK_NB, 100, 0)
        with pytest.raises(BlockingIOError):
            fcntl.lockf(writer, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 100)


def test_lock_of_a_reopened_and_superseded_version_is_refused(paths, file):
    file.write(0, b"old")
    with paths[0].open("rb") as first, open(f"/dev/fd/{first.fileno()}", "rb") as second:
        file.write(0, b"new")
        with pytest.raises(OSError) as error:
            fcntl.lockf(first, fcntl.LOCK_SH)
        assert (error.value.errno, second.read()) == (errno.ESTALE, b"old")
        with paths[1].open("r+b") as writer:
            fcntl.lockf(writer, fcntl.LOCK_EX | fcntl.LOCK_NB)


def lock_during_pause(stream, mount):
    """Lock `stream` exclusively, which waits until the lease of `mount` has expired."""
    with pause_processes(mount.process.pid):
        fcntl.lockf(stream, fcntl.LOCK_EX)


def test_expired_lock_keeps_its_version_and_stops_no_writer(private_cluster, start_mount):
    paused_mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    path = paused_mount.path / "grid"
    path.write_bytes(b"old")
    with (
        path.open("r+b", buffering=0) as local_writer,
        (other_mount.path / "grid").open("r+b") as remote_writer,
        open_in_another_process(path, "fcntl.lockf(stream, fcntl.LOCK_SH)") as process,
    ):
        lock_during_pause(remote_writer, paused_mount)
        local_writer.write(b"new")
        assert (remote_writer.read(), process.communicate()[0]) == (b"new", b"old")


def test_read_of_the_latest_version_fails_under_an_expired_lock(private_cluster, start_mount):
    paused_mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    with (
        (paused_mount.path / "grid").open("w+b") as reader,
        (other_mount.path / "grid").open("r+b", buffering=0) as writer,
    ):
        fcntl.lockf(reader, fcntl.LOCK_SH)
        lock_during_pause(writer, paused_mount)
        writer.write(b"half")
        with pytest.raises(OSError) as error:
            os.pread(reader.fileno(), 4, 0)
        assert error.value.errno == errno.ESTALE
        fcntl.lockf(reader, fcntl.LOCK_UN)
        assert os.pread(reader.fileno(), 4, 0) == b"half"


def test_owner_of_an_expired_lock_gets_no_new_range(private_cluster, start_mount):
    paused_mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    path = paused_mount.path / "second"
    with (
        (paused_mount.path / "first").open("w+b") as first,
        (other_mount.path / "first").open("r+b") as successor,
        path.open("w+b") as second,
        (other_mount.path / "second").open("r+b") as remote,
    ):
        fcntl.lockf(first, fcntl.LOCK_SH)
        lock_during_pause(successor, paused_mount)
        for lock_type in (fcntl.LOCK_SH, fcntl.LOCK_EX):
            with expect_error(errno.ESTALE):
                fcntl.lockf(second, lock_type)
            fcntl.lockf(remote, fcntl.LOCK_EX | fcntl.LOCK_NB)
            fcntl.lockf(remote, fcntl.LOCK_UN)
        with open_in_another_process(path, "fcntl.lockf(stream, fcntl.LOCK_SH)") as process:
            process.communicate()
        fcntl.lockf(first, fcntl.LOCK_UN)
        fcntl.lockf(second, fcntl.LOCK_EX)


@pytest.mark.parametrize("mode", ["ro", "rw"])
def test_sqlite_reads_no_attached_database_under_an_expired_lock(
    private_cluster, start_mount, mode
):
    def connect(mount, mode):
        uri = f"file:{mount.path}/{{}}.db?mode={mode}"
        connection = sqlite3.connect(uri.format("a"), uri=True, timeout=60, isolation_level=None)
        connection.execute("ATTACH ? AS b", [uri.format("b")])
        return closing(connection)

    def read_balance(schema):
        return reader.execute(f"SELECT balance FROM {schema}.account").fetchall()[0][0]

    paused_mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    with connect(other_mount, "rwc") as writer:
        writer.execute("CREATE TABLE main.account AS SELECT 100 AS balance")
        writer.execute("CREATE TABLE b.account AS SELECT 0 AS balance")
        with connect(paused_mount, mode) as reader:
            reader.execute("BEGIN")
            assert read_balance("main") == 100
            with pause_processes(paused_mount.process.pid):
                writer.executescript(
                    "BEGIN; UPDATE main.account SET balance = 0;"
                    "UPDATE b.account SET balance = 100; COMMIT"
                )
            with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
                read_balance("b")
            reader.rollback()
            assert (read_balance("main"), read_balance("b")) == (0, 100)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root has a capability to drop")
def test_range_lock_of_an_unknown_caller_needs_the_latest_size(start_mount, file):
    file.write(0, b"old")
    with open(f"{start_mount(launcher=WITHOUT_PTRACE).path}{file.path}", "rb") as reader:
        file.write(0, b"new")
        fcntl.lockf(reader, fcntl.LOCK_SH, 1, 1)
        assert reader.read() == b"new"
        file.append(b"er")
        fcntl.lockf(reader, fcntl.LOCK_UN)
        with pytest.raises(PermissionError):
            fcntl.lockf(reader, fcntl.LOCK_SH, 1, 1)


def test_read_only_sqlite_connections_see_whole_and_current_transactions(paths):
    """The readers are threads, so SQLite takes one lock for several descriptors."""

    def connect(path, mode):
        uri = f"file:{path}?mode={mode}"
        return closing(sqlite3.connect(uri, uri=True, timeout=60, isolation_level=None))

    def check_query(connection):
        min_generation = generations[-1]
        query = "SELECT min(generation), max(generation), count(*) FROM cells"
        [(oldest, newest, row_count)] = connection.execute(query).fetchall()
        assert oldest == newest >= min_generation and row_count == 8 + newest
        return newest

    def query_until_done(is_reconnecting):
        with connect(paths[1], "ro") as connection:
            while not writer.done():
                with connect(paths[1], "ro") as new_connection:
                    check_query(new_connection if is_reconnecting else connection)
            return check_query(connection)

    def write_generations():
        with connect(paths[0], "rw") as connection:
            for generation in range(1, 31):
                connection.executescript(
                    f"BEGIN; {insertion} UPDATE cells SET generation = {generation}; COMMIT"
                )
                generations.append(generation)

    generations, insertion = [0], "INSERT INTO cells VALUES (0, zeroblob(3000));"
    with connect(paths[0], "rw") as connection:
        connection.executescript(f"CREATE TABLE cells (generation, padding); {insertion * 8}")
    with ThreadPoolExecutor(4) as executor:
        writer = executor.submit(write_generations)
        last_generations = list(executor.map(query_until_done, [False, False, True]))
        writer.result()
    assert last_generations == [30] * 3
