"""fsspec's copies store no blocks of zeros."""

import gzip
import io
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import pytest
from fsspec.callbacks import Callback

DATA_BYTES = 10 * 4096
# Holes at both ends, of whole chunks, and between the blocks of one chunk.
CONTENT = bytes(9 << 20) + (b"x" * 4096 + bytes(1 << 20)) * 10 + bytes(5)


@pytest.fixture
def local_path(tmp_path):
    (tmp_path / "source").write_bytes(CONTENT)
    return str(tmp_path / "source")


@pytest.mark.parametrize("is_in_transaction", [False, True])
@pytest.mark.parametrize(("method", "is_new"), [("put", True), ("put", False), ("copy", False)])
def test_stored_copy_has_holes(
    client, fs, file, directory, local_path, method, is_new, is_in_transaction
):
    target = f"{directory}/target"
    if not is_new:
        client.create(target).write(1 << 20, b"old")
    if method == "copy":
        file.write(0, CONTENT)
    with fs.transaction if is_in_transaction else nullcontext():
        getattr(fs, method)(file.path if method == "copy" else local_path, target)
    assert fs.cat(target) == CONTENT
    assert client.open(target).list_versions(1)[0].written_bytes == DATA_BYTES + 1


@pytest.mark.parametrize("content", [b"", b"\0", b"x", CONTENT], ids=len)
def test_local_copy_has_holes(fs, file, tmp_path, content):
    target, callback = tmp_path / "directory/target", Callback()
    fs.pipe(file.path, b"old" * 4096)
    fs.get(file.path, str(target))
    fs.pipe(file.path, content)
    fs.get_file(file.path, target, callback=callback)
    assert target.read_bytes() == content
    assert (callback.size, callback.value) == (len(content), len(content))
    assert target.stat().st_blocks * 512 < 1 << 20


def test_streams_receive_the_zeros(fs, file, local_path, tmp_path):
    fs.put_file(local_path, file.path, compression="gzip")
    assert gzip.decompress(file.read().data) == CONTENT
    fs.put_file(local_path, file.path)
    fs.get_file(file.path, stream := io.BytesIO())
    assert stream.getvalue() == CONTENT
    os.mkfifo(fifo_path := tmp_path / "fifo")
    with ThreadPoolExecutor() as executor:
        received = executor.submit(fifo_path.read_bytes)
        fs.get_file(file.path, fifo_path)
        assert received.result() == CONTENT


def test_small_holes_cause_no_further_local_writes(fs, file, tmp_path):
    def count_writes():
        with open("/proc/thread-self/io") as counters:
            return int(dict(line.split(":") for line in counters)["syscw"])

    content = (b"x" * 4096 + bytes(4096)) * 1000
    fs.pipe(file.path, content)
    initial_count = count_writes()
    fs.get_file(file.path, tmp_path / "target")
    assert count_writes() - initial_count < 500
    assert (tmp_path / "target").read_bytes() == content
