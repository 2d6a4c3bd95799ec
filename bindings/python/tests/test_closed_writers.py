"""fsspec publishes what a program has closed or copied."""

import gc
import gzip

import fsspec
import pytest


def open_compressed(cluster, file, mode, compression="gzip"):
    url = f"piecelog://{file.path}"
    return fsspec.open(url, mode, compression=compression, config=str(cluster.config))


def test_close_commits_in_a_block_inside_an_exception_handler(fs, file):
    try:
        raise KeyError
    except KeyError:
        with fs.open(file.path, "wb") as writer:
            writer.write(b"data")
            writer.close()
            assert file.read() == (1, b"data")


def test_close_commits_in_the_handler_of_an_exception_from_before_the_open(fs, file):
    try:
        raise KeyError
    except KeyError:
        try:
            raise IndexError
        except IndexError:
            writer = fs.open(file.path, "wb")
        writer.write(b"data")
        writer.close()
    assert file.read() == (1, b"data")


@pytest.mark.parametrize(
    ("protocol", "mode", "compression"),
    [
        (None, "wb", None),
        (None, "w", None),
        (None, "wb", "gzip"),
        (None, "w", "gzip"),
        ("blockcache", "wb", None),
        ("simplecache", "wb", None),
    ],
)
def test_commit_keeps_the_data_during_an_exception(fs, file, protocol, mode, compression):
    target_fs = fsspec.filesystem(protocol, fs=fs) if protocol else fs
    stream = target_fs.open(file.path, mode, compression=compression)
    try:
        stream.write(b"data" if "b" in mode else "data")
        raise EOFError
    except EOFError:
        stream.commit()
        stream.close()
    assert file.stat().version == 1
    with fs.open(file.path, compression=compression) as reader:
        assert reader.read() == b"data"


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
def test_open_files_of_a_cache_commits_one_version(cluster, file, protocol):
    url, options = f"{protocol}::piecelog://{file.path}", {"config": str(cluster.config)}
    with fsspec.open_files([url], "wb", piecelog=options) as [writer]:
        writer.write(b"data")
    assert file.read() == (1, b"data")


@pytest.mark.parametrize("compression", ["gzip", "bz2", "xz", "zip"])
@pytest.mark.parametrize(("mode", "data"), [("wb", b"data"), ("w", "data")])
def test_closing_a_compressor_commits(cluster, fs, file, mode, data, compression):
    with open_compressed(cluster, file, mode, compression).open() as stream:
        stream.write(data)
    assert file.stat().version == 1
    with fs.open(file.path, compression=compression) as stream:
        assert stream.read() == b"data"


def test_closing_a_compressor_under_blockcache_commits(fs, file):
    with fsspec.filesystem("blockcache", fs=fs).open(file.path, "wb", compression="gzip") as stream:
        stream.write(b"data")
    assert gzip.decompress(file.read().data) == b"data"


@pytest.mark.parametrize(("mode", "data"), [("wb", b"half"), ("w", "half")])
def test_failed_or_unclosed_compressor_commits_nothing(cluster, file, mode, data):
    def write_without_close():
        open_compressed(cluster, file, mode).open().write(data)
        gc.collect()

    with pytest.raises(KeyError), open_compressed(cluster, file, mode) as stream:
        stream.write(data)
        raise KeyError
    with pytest.warns(RuntimeWarning, match="never closed"):
        write_without_close()
    assert file.stat().version == 0


def test_copy_in_a_transaction_clones_instead_of_writing(fs, file, directory, monkeypatch):
    file.write(0, b"old")
    monkeypatch.delattr("piecelog.pending_version.PendingVersion.write")
    with fs.transaction:
        fs.copy(file.path, f"{directory}/copy")
        file.write(0, b"new")
        assert not fs.exists(f"{directory}/copy")
    assert fs.cat(f"{directory}/copy") == b"old"


def test_copy_in_a_transaction_outlives_its_source_and_keeps_its_order(client, fs, file, directory):
    file.write(0, b"source")
    targets = [f"{directory}/written", f"{directory}/new"]
    with fs.transaction:
        fs.pipe(targets[0], b"earlier")
        fs.copy([file.path] * 2, targets)
        with pytest.raises(IsADirectoryError):
            fs.cp_file(file.path, directory)
        client.remove(file.path)
    assert fs.cat(targets) == dict.fromkeys(targets, b"source")


@pytest.mark.parametrize("size", [0, 64 << 20])
def test_copy_onto_an_existing_file_keeps_large_holes(client, fs, file, directory, size):
    target = client.create(f"{directory}/copy")
    target.write(32 << 20, b"old")
    file.write(0, b"data")
    file.truncate(size)
    fs.copy(file.path, target.path)
    assert target.list_versions(1)[0].written_bytes <= size // 2
    assert target.read() == (2, file.read().data)
