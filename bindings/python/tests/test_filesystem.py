"""The fsspec file system, including the abstract test suite of fsspec."""

import io
import pickle
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import distributed
import fsspec
import numpy as np
import pytest
import xarray as xr
from cluster_fixtures import wait_until
from fsspec.tests import abstract

import piecelog

WRAPPED_MODES = [("w", None, "text"), ("wb", "gzip", b"bytes"), ("w", "zip", "text")]


class TestAbstractSuite(
    abstract.AbstractFixtures,
    abstract.AbstractCopyTests,
    abstract.AbstractGetTests,
    abstract.AbstractOpenTests,
    abstract.AbstractPipeTests,
    abstract.AbstractPutTests,
):
    @pytest.fixture
    def fs(self, cluster):
        return fsspec.filesystem("piecelog", config=str(cluster.config))

    @pytest.fixture
    def fs_path(self, fs, directory):
        fs.mkdir(directory)
        return directory


@pytest.mark.parametrize("cache_type", ["readahead", "blockcache", "none"])
def test_open_file_and_its_pickle_keep_one_version(fs, file, cache_type):
    file.write(0, b"old content")
    with fs.open(f"piecelog://{file.path}", cache_type=cache_type, block_size=8) as reader:
        assert reader.read(4) == b"old "
        file.write(0, b"new and longer content")
        assert pickle.loads(pickle.dumps(reader)).read() == b"content"
        assert reader.read(7) == b"content"


def test_path_names_a_version_or_tag(fs, file):
    file.write(0, b"one")
    file.add_tag("step-1")
    file.write(0, b"three")
    assert fs.cat_file(f"{file.path}@step-1") == b"one"
    assert fs.size(f"{file.path}@1") == 3
    assert not fs.exists(f"{file.path}@9")
    assert fs.cat_ranges([file.path] * 2, [1, -2], [3, None]) == [b"hr", b"ee"]
    fs.pipe_file(f"{file.path}@1", b"own name")
    assert fs.cat_file(f"{file.path}@1") == b"own name"


def test_written_file_is_one_version(fs, file):
    file.write(0, b"old")
    with fs.open(file.path, "wb") as writer:
        writer.writelines([bytes(1 << 20)] * 7)
        writer.seek(0)
        writer.write(b"header")
        writer.flush()
        assert file.read() == (1, b"old")
    with fs.open(file.path, "ab") as writer:
        writer.write(b"end")
    with pytest.raises(KeyError), fs.open(file.path, "wb") as writer:
        writer.write(b"discarded")
        raise KeyError
    assert file.read() == (3, b"header".ljust(7 << 20, b"\0") + b"end")


@pytest.mark.parametrize(("mode", "compression", "data"), WRAPPED_MODES)
def test_wrapped_writer_commits_on_close_unless_its_block_raises(fs, file, mode, compression, data):
    with fs.open(file.path, mode, compression=compression) as writer:
        writer.write(data)
        assert isinstance(writer, io.TextIOBase) == isinstance(data, str)
    assert file.stat().version == 1
    with pytest.raises(KeyError), fs.open(file.path, mode, compression=compression) as writer:
        writer.write(data[:1])
        raise KeyError
    del writer
    with fs.open(file.path, mode.replace("w", "r"), compression=compression) as reader:
        assert reader.read() == data


@pytest.mark.parametrize(("mode", "compression", "data"), WRAPPED_MODES)
def test_wrapped_writer_reports_a_failed_commit(fs, file, mode, compression, data):
    writer = fs.open(file.path, mode, compression=compression)
    writer.write(data)
    file.restore(0, fence=True)
    with pytest.raises(piecelog.FencedError):
        writer.close()


def test_transaction_creates_its_paths_only_when_it_commits(fs, directory):
    with pytest.raises(KeyError), fs.transaction:
        fs.pipe_file(f"{directory}/discarded", b"data")
        raise KeyError
    with fs.transaction:
        fs.pipe_file(f"{directory}/grid", b"data")
        assert not fs.exists(f"{directory}/grid")
    assert fs.cat(fs.find(directory)) == {f"{directory}/grid": b"data"}


def test_transaction_discards_a_file_of_fsspec_open(cluster, fs, file):
    open_file = fsspec.open(f"piecelog://{file.path}", "wb", config=str(cluster.config))
    with pytest.raises(KeyError), fs.transaction, open_file as writer:
        writer.write(b"partial")
        raise KeyError
    assert file.read() == (0, b"")


def test_only_one_of_two_exclusive_writers_succeeds(fs, directory, tmp_path):
    class CompetingWriter(fsspec.Callback):
        def set_size(self, size):
            fs.pipe_file(f"{directory}/grid", b"first", mode="create")

    (tmp_path / "grid").write_bytes(b"second")
    with pytest.raises(FileExistsError):
        fs.put_file(tmp_path / "grid", f"{directory}/grid", CompetingWriter(), mode="create")
    assert fs.cat(f"{directory}/*") == {f"{directory}/grid": b"first"}


def test_move_onto_itself_keeps_the_file(fs, file, directory):
    file.write(0, b"data")
    for source in (f"{directory}/*", [file.path], [f"{directory}//grid"]):
        with pytest.raises(piecelog.InvalidArgumentError, match="same file"):
            fs.mv(source, f"{directory}/")
    assert fs.cat_file(file.path) == b"data"


def test_error_is_not_reported_as_absence(cluster, file, directory, tmp_path):
    def run_token_command(*arguments):
        subprocess.run(["piecelog", "token", *arguments], env=cluster.get_environment(), check=True)

    def is_denied(query, path):
        try:
            query(path)
        except piecelog.PermissionDeniedError:
            return True
        return False

    run_token_command("create", "fsspec", "--role", "reader", "--output", tmp_path / "client.toml")
    fs = fsspec.filesystem("piecelog", config=str(tmp_path / "client.toml"))
    assert fs.find(directory) == [file.path]
    run_token_command("revoke", "fsspec")
    wait_until(lambda: is_denied(fs.info, directory))
    queries = [fs.exists, fs.isfile, fs.isdir, fs.find, fs.du]
    assert [query.__name__ for query in queries if not is_denied(query, directory)] == []


def test_move_keeps_tags(fs, file, directory):
    file.add_tag("step-0")
    fs.mv(file.path, f"{directory}/archive/")
    assert fs.find(directory) == [f"{directory}/archive/grid"]
    assert fs.exists(f"{directory}/archive/grid@step-0")


def test_dask_workers_read_one_version_during_overwrites(cluster, file):
    def write_step(step):
        values = np.full((16, 90, 180), step, np.float32)
        dataset = xr.Dataset({"temperature": (("level", "y", "x"), values)}, attrs={"step": step})
        with file.begin_transaction("replace") as transaction:
            transaction.write(0, dataset.to_netcdf(engine="h5netcdf"))

    def overwrite_until_stopped():
        while not stop_event.wait(0.02):
            write_step(file.stat().version + 1)

    file.set_retention(window=0, history_bytes=0)
    write_step(1)
    stop_event = threading.Event()
    with (
        distributed.Client(
            n_workers=2, threads_per_worker=1, dashboard_address=None, set_as_default=False
        ) as scheduler,
        ThreadPoolExecutor(1) as executor,
    ):
        writer = executor.submit(overwrite_until_stopped)
        try:
            dataset = xr.open_dataset(
                f"piecelog://{file.path}",
                engine="h5netcdf",
                chunks={"level": 1},
                storage_options={"config": str(cluster.config)},
            )
            file.wait_for_version(dataset.step + 3, timeout=60)
            values = dataset.temperature.compute(scheduler=scheduler)
        finally:
            stop_event.set()
            writer.result()
    assert np.unique(values).tolist() == [dataset.step]


def test_aborted_write_leaves_no_new_path(fs, directory):
    with pytest.raises(KeyError), fs.open(f"{directory}/new", "wb") as writer:
        writer.write(b"partial")
        assert fs.ls(directory) == []
        raise KeyError
    assert fs.client.list(directory) == []


def test_cluster_removes_the_temporary_file_of_a_killed_writer_only(private_cluster):
    fs = fsspec.filesystem("piecelog", config=str(private_cluster.config))
    script = "import fsspec, os; writer = fsspec.filesystem('piecelog').open('/killed', 'wb');"
    command = [sys.executable, "-c", f"{script} os.kill(os.getpid(), {signal.SIGKILL})"]
    with fs.open("/alive", "wb") as writer:
        writer.write(b"data")
        expected_entries = fs.client.list("/")
        process = subprocess.run(command, env=private_cluster.get_environment(), check=False)
        assert (process.returncode, len(fs.client.list("/"))) == (-signal.SIGKILL, 2)
        wait_until(lambda: fs.client.list("/") == expected_entries)
    assert fs.cat_file("/alive") == b"data"


def test_writer_releases_its_lock_after_publishing(private_cluster):
    """The cluster removes a file with a temporary name only if it has no writer lock."""
    fs = fsspec.filesystem("piecelog", config=str(private_cluster.config))
    with fs.open("/published", "wb") as writer:
        [temporary_entry] = fs.client.list("/")
        writer.write(b"data")
    fs.client.rename("/published", f"/{temporary_entry.name}")
    wait_until(lambda: fs.client.list("/") == [])


def test_new_temporary_file_stays_for_a_lease_timeout_without_a_lock(private_cluster):
    with piecelog.connect(private_cluster.config) as client:
        client.create("/.piecelog-partial-grid")
        start_time = time.monotonic()
        client.create(f"/.piecelog-partial-{'0' * 36}")
        wait_until(lambda: len(client.list("/")) == 1)
        assert time.monotonic() - start_time > 2
        assert client.list("/")[0].name == ".piecelog-partial-grid"


def test_unfinished_write_does_not_prevent_removing_its_directory(fs, directory):
    writer = fs.open(f"{directory}/new", "wb")
    fs.rm(directory, recursive=True)
    with pytest.raises(FileNotFoundError):
        writer.close()
    assert not fs.exists(directory)


@pytest.mark.parametrize(("mode", "expected"), [("wb", b"second"), ("ab", b"first second")])
def test_concurrent_writers_of_a_new_path_keep_both_versions(fs, directory, mode, expected):
    path = f"{directory}/new"
    with fs.open(path, mode) as writer:
        writer.write(b"second")
        fs.pipe_file(path, b"first ")
    assert (writer.version, fs.cat_file(path), fs.cat_file(f"{path}@1")) == (2, expected, b"first ")
    assert len(fs.client.list(directory)) == 1


def test_replaced_path_always_exists(fs, republished_path):
    for _ in range(200):
        assert fs.info(republished_path)["size"] == fs.client.stat(republished_path).size == 7
        assert fs.cat_file(republished_path) == b"content"
