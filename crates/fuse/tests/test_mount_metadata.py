"""Calls such as `stat` reuse nodes and listings, but never the results of an earlier call."""

import os
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest


def test_stat_during_a_listing_reflects_later_changes(path, client, file, directory):
    with os.scandir(path.parent):
        assert path.stat().st_size == 0
        file.write(0, b"one")
        assert path.stat().st_size == 3
        client.rename(file.path, f"{directory}/previous")
        assert not path.exists()
        client.create(file.path).write(0, b"another")
        assert path.stat().st_size == 7


def test_descriptor_gets_no_status_of_an_earlier_call(path, file):
    # This call looks the file up, but requests no attributes.
    with pytest.raises(NotADirectoryError):
        os.stat(f"{path}/")
    descriptor = os.open(path, os.O_PATH)
    file.write(0, b"one")
    assert os.fstat(descriptor).st_size == 3
    os.close(descriptor)
    with path.open("rb") as snapshot:
        file.append(b"two")
        assert (path.stat().st_size, os.fstat(snapshot.fileno()).st_size) == (6, 3)


def test_ls_makes_one_call_per_file(path):
    for index in range(3):
        path.with_name(f"output-{index}").touch()
    command = ["strace", "--trace=%file", "ls", "-l", path.parent]
    trace = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    assert trace.count("/output-") == 3


def test_concurrent_stats_reflect_every_completed_change(paths, file):
    def check_until_done():
        while not writer.done():
            min_count = completed_counts[-1]
            status = paths[0].stat()
            assert min(status.st_size, stat.S_IMODE(status.st_mode)) >= min_count
            assert status.st_ino == expected_inode

    def change_file():
        for count in range(1, 200):
            file.append(b"x")
            paths[1].chmod(count)
            completed_counts.append(count)

    paths[1].chmod(0)
    completed_counts, expected_inode = [0], paths[1].stat().st_ino
    with ThreadPoolExecutor(9) as executor:
        writer = executor.submit(change_file)
        for result in [writer, *[executor.submit(check_until_done) for _ in range(8)]]:
            result.result()
