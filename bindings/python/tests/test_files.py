"""The namespace, writes, reads, transactions and errors."""

import array
import random

import numpy as np
import pytest

import piecelog

MIB = 1 << 20


def test_namespace_operations(client, directory):
    file = client.create(f"{directory}/run/a")
    assert file.stat()[:2] == (0, 0)
    assert client.create(f"{directory}/run/a", exist_ok=True).id == file.id
    with pytest.raises(piecelog.AlreadyExistsError):
        client.create(f"{directory}/run/a")
    with pytest.raises(piecelog.DirectoryNotEmptyError):
        client.remove(f"{directory}/run")
    with pytest.raises(IsADirectoryError):
        client.open(f"{directory}/run")

    client.rename(f"{directory}/run/a", f"{directory}/b")
    file.write(0, b"abc")
    assert client.list(directory) == [("b", False), ("run", True)]
    assert client.stat(f"{directory}/b").size == 3

    client.remove(f"{directory}/b")
    with pytest.raises(piecelog.NotFoundError, match="/b"):
        client.open(f"{directory}/b")


def test_every_version_matches_a_byte_array_model(file):
    rng = random.Random(1)
    content = bytearray()
    contents = [b""]
    for expected_version in range(1, 101):
        offset, data = rng.randrange(3 * MIB), rng.randbytes(rng.randrange(1, 2000) * 12)
        match rng.randrange(5):
            case 0:
                version, ranges = file.write(offset, data), [(offset, data)]
            case 1:
                ranges = [(offset + rng.randrange(900), rng.randbytes(100)) for _ in range(20)]
                version = file.writev(ranges)
            case 2:
                ranges = [(offset + i * 9, data[i : i + 12]) for i in range(0, len(data), 12)]
                version = file.write_strided(offset, 12, 108, data)
            case 3:
                version, offset = file.append(data)
                assert offset == len(content)
                ranges = [(offset, data)]
            case 4:
                version, ranges = file.truncate(offset), [(offset, b"")]
                del content[offset:]
        for offset, data in ranges:
            content = content.ljust(offset, b"\0")
            content[offset : offset + len(data)] = data
        assert version == expected_version
        contents.append(bytes(content))

    for version, expected in enumerate(contents):
        assert file.read(0, 4 * MIB, version=version) == (version, expected)
    assert file.read() == (100, contents[-1])


def test_snapshot_reads_ignore_later_writes(file):
    file.write(2, b"abcdefgh")
    with file.pin() as snapshot:
        file.write(0, b"x" * 20)
        assert (snapshot.version, snapshot.size) == (1, 10)
        assert snapshot.read(0, 100) == b"\0\0abcdefgh"
        assert snapshot.read(50, 1) == b""
        assert snapshot.readv([(8, 5), (2, 3), (3, 3), (30, 1)]) == [b"gh", b"abc", b"bcd", b""]
        assert snapshot.read_strided(1, 2, 4, 5) == b"\0adeh"
        assert snapshot.count_fragments(0, 10) == 1
        buffer = bytearray(b"-" * 12)
        assert snapshot.read_into(0, buffer) == 10
        assert buffer == b"\0\0abcdefgh--"
    with pytest.raises(piecelog.InvalidArgumentError, match="closed"):
        snapshot.read(0, 1)


def test_large_array_is_one_version(file):
    grid = np.random.default_rng(2).random((1500, 3001))
    assert file.write(5, grid) == 1
    with file.pin() as snapshot:
        actual = np.empty_like(grid)
        assert snapshot.read_into(5, actual) == grid.nbytes
        assert np.array_equal(actual, grid)
        assert b"".join(snapshot.scan(5)) == grid.tobytes()
        column = snapshot.read_strided(5 + 7 * 8, 8, grid.strides[0], 1500)
        assert column == grid[:, 7].tobytes()


def test_sparse_file_of_200_gigabytes(file):
    offset = 200 * 10**9
    file.write(offset, b"end")
    assert file.read(offset - 2, 10).data == b"\0\0end"


@pytest.mark.parametrize(
    "data",
    [
        bytearray(b"abc"),
        memoryview(b"abcdef")[::2],
        array.array("d", [1.5, 2.5]),
        np.arange(12, dtype=">f4").reshape(3, 4)[1:, 1:3],
        np.asfortranarray(np.arange(6).reshape(2, 3)),
        np.zeros(2, dtype=[("Ozone", "f4")]),
        np.float32(2.5),
        b"",
    ],
)
def test_any_buffer_is_written_in_c_order(file, data):
    file.write(0, data)
    assert file.read(0, 100).data == memoryview(data).tobytes()


def test_transaction_is_invisible_until_it_commits(file):
    buffer = bytearray(3 * MIB)
    transaction = file.begin_transaction()
    for index in range(3):
        buffer[:] = bytes([index + 1]) * len(buffer)
        transaction.write(index * MIB, buffer)
    assert file.stat().version == 0
    assert transaction.commit() == 1
    assert file.read().data == b"\1" * MIB + b"\2" * MIB + b"\3" * 3 * MIB
    with pytest.raises(piecelog.InvalidArgumentError, match="ended"):
        transaction.commit()


def test_transaction_modes_and_abort(file):
    file.write(0, b"0123456789")
    with file.begin_transaction("replace") as transaction:
        transaction.write(1, b"ab")
    with file.begin_transaction("append") as transaction:
        transaction.writev([(0, b"c"), (2, b"d")])
    assert (transaction.version, transaction.previous_size) == (3, 3)
    with pytest.raises(KeyError), file.begin_transaction() as transaction:
        transaction.write(0, b"discarded")
        raise KeyError
    assert file.read() == (3, b"\0abc\0d")


@pytest.mark.parametrize(
    ("operation", "message"),
    [
        (lambda file: file.write(-1, b"x"), "offset -1"),
        (lambda file: file.write(2**64 - 1, b"xx"), "offset 18446744073709551615"),
        (lambda file: file.write(2**64, b"x"), "offset 18446744073709551616"),
        (lambda file: file.write(0, np.array([object()])), "Python objects"),
        (lambda file: file.writev([(0, b"x"), (2**60, b"x")]), "maximum file size"),
        (lambda file: file.write_strided(0, 2, 4, b"abc"), "length 2"),
        (lambda file: file.write_strided(0, 2, 1, b"abcd"), "stride 1"),
        (lambda file: file.truncate(2**60), "maximum file size"),
        (lambda file: file.read(2**63, 1), "maximum file size"),
        (lambda file: file.read(0, -5), "length -5"),
        (lambda file: file.pin().read_into(0, b"read-only"), "writable"),
        (lambda file: file.begin_transaction("merge"), "merge"),
    ],
)
def test_invalid_argument_is_named_and_changes_nothing(file, operation, message):
    with pytest.raises(piecelog.InvalidArgumentError, match=message):
        operation(file)
    assert file.stat().version == 0


def test_invalid_path_and_future_version(client, file):
    with pytest.raises(piecelog.InvalidArgumentError, match="relative/path"):
        client.create("relative/path")
    with pytest.raises(piecelog.VersionNotFoundError):
        file.read(0, 1, version=1)
