"""fsspec publishes nothing of interrupted work."""

import codecs
import gc
import io
import json
from contextlib import ExitStack, closing, suppress
from functools import partial

import fsspec
import pytest

import piecelog


@pytest.mark.parametrize("is_in_cycle", [False, True])
@pytest.mark.parametrize(
    ("mode", "compression", "data"),
    [("wb", None, b"half"), ("w", None, "half"), ("wb", "gzip", b"half"), ("w", "gzip", "half")],
)
def test_unclosed_writer_is_discarded(fs, file, mode, compression, data, is_in_cycle):
    def collect_writer():
        nonlocal references
        del references
        gc.collect()

    references = [fs.open(file.path, mode, compression=compression)]
    references[0].write(data)
    if is_in_cycle:
        references.append(references)
    with pytest.warns(RuntimeWarning, match="never closed"):
        collect_writer()
    assert file.stat().version == 0


def test_collected_text_wrapper_leaves_the_commit_to_its_writer(fs, file):
    with fs.open(file.path, "wb") as writer:
        json.dump([1], io.TextIOWrapper(writer))
    assert file.read() == (1, b"[1]")


@pytest.mark.parametrize(("mode", "data"), [("wb", b"data"), ("w", "data")])
def test_exception_discards_the_file_of_fsspec_open(cluster, file, mode, data):
    url, config = f"piecelog://{file.path}", str(cluster.config)
    with pytest.raises(KeyError), fsspec.open_files([url], mode, config=config) as [writer]:
        writer.write(data[:1])
        raise KeyError
    try:
        with fsspec.open(url, mode, config=config) as writer:
            writer.write(data[:2])
            raise KeyError
    except KeyError:
        with fsspec.open(url, mode, config=config) as writer:
            writer.write(data)
    assert file.read() == (1, b"data")


def test_exit_discards_the_file_of_fsspec_open(cluster, file):
    url, config = f"piecelog://{file.path}", str(cluster.config)
    with pytest.raises(SystemExit), fsspec.open(url, "wb", config=config) as writer:
        writer.write(b"half")
        raise SystemExit(0)
    assert file.stat().version == 0


def test_handled_exception_discards_only_its_own_file_of_a_transaction(fs, directory):
    with fs.transaction:
        fs.pipe(f"{directory}/1", b"1")
        with suppress(KeyError), fs.open(f"{directory}/2", "wb"):
            raise KeyError
        fs.pipe(f"{directory}/3", b"3")
    assert fs.find(directory) == [f"{directory}/1", f"{directory}/3"]


def test_failed_transaction_neither_copies_nor_moves_nor_removes(fs, file, directory):
    for change in (fs.rm, lambda path: fs.mv(path, f"{directory}/moved")):
        with pytest.raises(piecelog.InvalidArgumentError, match="transaction"), fs.transaction:
            fs.copy(file.path, f"{directory}/copy")
            change(file.path)
    assert fs.find(directory) == [file.path]
    with fs.transaction:
        fs.copy(file.path, f"{directory}/copy")
    assert fs.exists(f"{directory}/copy")


def test_wrapper_that_closes_the_writer_after_an_exception_commits_nothing(fs, file):
    with (
        pytest.raises(KeyError),
        fs.open(file.path, "wb") as writer,
        io.TextIOWrapper(writer) as text,
    ):
        text.write("half")
        raise KeyError
    assert file.stat().version == 0


@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize(("mode", "data"), [("wb", b"data"), ("w", "data")])
@pytest.mark.parametrize("uses_open_file", [False, True])
def test_every_block_decides_for_a_wrapper_that_closes_its_file(
    fs, file, uses_open_file, mode, data, compression
):
    open_path = partial(fsspec.core.OpenFile, fs) if uses_open_file else fs.open
    try:
        with open_path(file.path, mode, compression=compression) as stream, closing(stream):
            stream.write(data[:2])
            raise KeyError
    except KeyError:
        assert file.stat().version == 0
        with open_path(file.path, mode, compression=compression) as stream:
            with closing(stream):
                stream.write(data)
            assert file.stat().version == 1
    with fs.open(file.path, compression=compression) as reader:
        assert reader.read() == b"data"


@pytest.mark.parametrize("protocol", [None, "blockcache", "simplecache"])
@pytest.mark.parametrize(("mode", "data"), [("wb", b"data"), ("w", "data")])
@pytest.mark.parametrize(
    "manager", ["closing", "closing_stream", "closing_open_file", "exit_stack"]
)
def test_exception_discards_a_stream_that_contextlib_closes(
    fs, file, manager, mode, data, protocol
):
    def write_file(is_failing):
        open_file = fsspec.core.OpenFile(target_fs, file.path, mode)
        stream = target_fs.open(file.path, mode) if manager == "closing" else open_file.open()
        owner = open_file if manager == "closing_open_file" else stream
        with ExitStack() if manager == "exit_stack" else closing(owner) as block:
            if manager == "exit_stack":
                block.enter_context(stream)
            stream.write(data[:2])
            if is_failing:
                raise KeyError
            stream.write(data[2:])

    target_fs = fsspec.filesystem(protocol, fs=fs) if protocol else fs
    try:
        write_file(is_failing=True)
    except KeyError:
        assert file.stat().version == 0
        write_file(is_failing=False)
    assert file.read() == (1, b"data")


@pytest.mark.parametrize("manager", ["callback", "codec"])
def test_exception_discards_a_file_that_a_callback_or_codec_closes(fs, file, manager):
    def write_file(is_failing):
        stream = fs.open(file.path, "wb")
        with ExitStack() if manager == "callback" else codecs.getwriter("utf8")(stream) as block:
            if manager == "callback":
                block.callback(stream.close)
            stream.write(b"data")
            if is_failing:
                raise KeyError

    try:
        write_file(is_failing=True)
    except KeyError:
        assert file.stat().version == 0
        write_file(is_failing=False)
    assert file.read() == (1, b"data")


def test_close_method_commits_its_own_writes_after_an_exception(fs, file):
    class Checkpoint:
        def close(self):
            fs.pipe(file.path, b"state")

    with pytest.raises(KeyError), closing(Checkpoint()):
        raise KeyError
    assert file.read() == (1, b"state")


@pytest.mark.parametrize("protocol", [None, "blockcache", "simplecache"])
@pytest.mark.parametrize(("mode", "data"), [("wb", b"half"), ("w", "half")])
def test_close_in_a_finally_clause_discards_and_keeps_the_exception(fs, file, mode, data, protocol):
    stream = (fsspec.filesystem(protocol, fs=fs) if protocol else fs).open(file.path, mode)
    with pytest.raises(KeyError, match="discarded the data"):
        try:
            stream.write(data)
            raise KeyError
        finally:
            stream.close()
    assert stream.closed
    assert fs.ls(fs._parent(file.path), detail=False) == [file.path]
    assert file.stat().version == 0


@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize(
    ("exception", "expected_type"),
    [
        (EOFError, EOFError),
        (KeyboardInterrupt, KeyboardInterrupt),
        (partial(SystemExit, 1), SystemExit),
        (partial(SystemExit, 0), piecelog.InvalidArgumentError),
        (GeneratorExit, piecelog.InvalidArgumentError),
        (StopIteration, piecelog.InvalidArgumentError),
    ],
)
def test_close_in_an_exception_handler_never_returns(
    fs, file, exception, expected_type, compression
):
    open_file = fsspec.core.OpenFile(fs, file.path, "w", compression)
    for stream in [open_file.open(), fs.open(file.path, "w", compression=compression)]:
        stream.write("data")
        try:
            raise exception()
        except BaseException:  # noqa: BLE001
            with pytest.raises(expected_type, match=r"call commit\(\)"):
                stream.close()
    assert file.stat().version == 0


def test_earlier_exception_that_is_raised_again_discards(fs, file):
    def write_file(error):
        stream = fs.open(file.path, "wb")
        try:
            raise error
        finally:
            stream.close()

    with pytest.raises(KeyError):
        try:
            raise KeyError
        except KeyError as error:
            write_file(error)
    with pytest.raises(KeyError):
        try:
            raise KeyError
        except KeyError:
            with fsspec.core.OpenFile(fs, file.path, "wb"):
                raise
    assert file.stat().version == 0


def test_blockcache_writer_belongs_to_the_transaction_of_its_target(fs, file):
    cached_fs = fsspec.filesystem("blockcache", fs=fs)
    for data in [b"kept", b"discarded"]:
        with suppress(KeyError), fs.transaction:
            with cached_fs.open(file.path, "wb") as writer:
                writer.write(data)
            if data == b"discarded":
                raise KeyError
    assert file.read() == (1, b"kept")


@pytest.mark.parametrize("protocol", ["blockcache", "simplecache", "filecache"])
@pytest.mark.parametrize(("mode", "data"), [("wb", b"data"), ("w", "data")])
@pytest.mark.parametrize("uses_open_file", [False, True])
def test_exception_discards_the_writer_of_a_caching_file_system(
    fs, file, uses_open_file, mode, data, protocol
):
    cached_fs = fsspec.filesystem(protocol, fs=fs)
    open_path = partial(fsspec.core.OpenFile, cached_fs) if uses_open_file else cached_fs.open
    with open_path(file.path, mode) as stream:
        stream.write(data)
    with pytest.raises(KeyError), open_path(file.path, mode) as stream:
        stream.write(data[:2])
        raise KeyError
    assert (file.read(), cached_fs.cat(file.path)) == ((1, b"data"), b"data")


def test_discarded_simplecache_writer_causes_no_partial_transaction(fs, directory):
    def write_files(names):
        with cached_fs.transaction:
            for index, name in enumerate(names):
                with suppress(KeyError), cached_fs.open(f"{directory}/{name}", "wb") as writer:
                    writer.write(b"data")
                    if index == 2:
                        raise KeyError

    cached_fs = fsspec.filesystem("simplecache", fs=fs)
    write_files("abcd")
    with pytest.raises(FileNotFoundError):
        write_files("effg")
    assert fs.find(directory) == [f"{directory}/{name}" for name in "abd"]


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
def test_exception_leaves_open_files_of_a_cache_unchanged(cluster, file, protocol):
    url, options = f"{protocol}::piecelog://{file.path}", {"config": str(cluster.config)}
    with pytest.raises(KeyError), fsspec.open_files([url], "wb", piecelog=options) as [writer]:
        writer.write(b"half")
        raise KeyError
    assert file.stat().version == 0
