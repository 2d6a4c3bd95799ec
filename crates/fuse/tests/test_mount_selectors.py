"""`NAME@SELECTOR` in programs that know nothing of versions."""

import os
import subprocess
import time
from pathlib import Path

import pytest
from cluster_fixtures import wait_until
from mount_calls import MIB


@pytest.mark.parametrize("selector", ["step-1", "step-*"])
def test_times_advance_whenever_the_content_changes(path, client, file, selector):
    def read_times():
        with open(name, "rb") as stream:
            statuses = [os.stat(name), os.fstat(stream.fileno())]
            return {
                time for s in statuses for time in (s.st_mtime_ns, s.st_ctime_ns)
            }, stream.read()

    def create_index():
        """Return the time of a file that is derived from the name, as cfgrib's index is."""
        index_path.write_bytes(b"index")
        index_time = index_path.stat().st_mtime_ns
        wait_until(lambda: time.time_ns() > index_time + 2_000_000)
        return index_time

    name, index_path = f"{path}@{selector}", path.with_name("index")
    replacement = client.create(f"{file.path}.new")
    replacement.add_tag("step-1", replacement.write(0, b"4"))
    versions = [file.write(0, data) for data in (b"1", b"2", b"3")]
    file.add_tag("step-1", versions[1])
    changes = [(lambda: file.add_tag("step-1", versions[0], replace=True), b"1")]
    if "*" in selector:
        changes.append((lambda: file.add_tag("step-2", versions[2]), b"3"))
        changes.append((lambda: file.remove_tag("step-2"), b"1"))
    changes.append((lambda: client.rename(replacement.path, file.path, replace=True), b"4"))
    for change, expected in changes:
        index_time = create_index()
        change()
        [new_time], content = read_times()
        assert content == expected and new_time > index_time


def test_time_of_a_tag_ignores_later_writes_and_tags(path, file):
    file.add_tag("step-1", file.write(0, b"1"))
    first_time = os.stat(f"{path}@step-1").st_mtime_ns
    wait_until(lambda: time.time_ns() > first_time + 2_000_000)
    file.add_tag("step-2", file.write(0, b"2"))
    assert os.stat(f"{path}@step-1").st_mtime_ns == first_time


def test_default_open_of_fortran_reads_one_version_of_a_selector(path, file, tmp_path):
    source = Path(__file__).with_name("programs") / "default_open.f90"
    subprocess.check_call(["gfortran", source], cwd=tmp_path)
    file.add_tag("step-1", file.write(0, b"\1" * 4 * MIB))
    command = [tmp_path / "a.out", f"{path}@step-*"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        first = int(reader.stdout.readline())
        file.add_tag("step-2", file.write(0, b"\2" * 4 * MIB))
        assert (first, int(reader.communicate(b"\n", timeout=60)[0])) == (1, 1)


def test_blocks_of_a_selected_version_omit_its_holes(path, client, file, directory):
    file.write(0, b"x")
    file.add_tag("step-1", version := file.truncate(64 * MIB))
    client.add_directory_tag(directory, "step-1")
    file.truncate(1)
    for name in (f"{path}@{version}", f"{path}@step-*", f"{path.parent}@step-1/grid"):
        with open(name, "rb") as stream:
            statuses = [os.stat(name), os.fstat(stream.fileno())]
        assert [(item.st_size, item.st_blocks * 512) for item in statuses] == [(64 * MIB, MIB)] * 2


KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="may be a file's name")


@pytest.mark.parametrize(
    "selector", ["step-*", *(pytest.param(text, marks=KNOWN_ISSUE) for text in ("step-1", "7"))]
)
def test_default_open_of_fortran_does_not_create_a_missing_tag(path, file, tmp_path, selector):
    source = Path(__file__).with_name("programs") / "open_without_status.f90"
    subprocess.check_call(["gfortran", source], cwd=tmp_path)
    command = [tmp_path / "a.out", f"{path}@{selector}"]
    result = subprocess.run(command, stderr=subprocess.PIPE, check=False)
    assert result.returncode != 0 and b"No such file" in result.stderr
    assert os.listdir(path.parent) == ["grid"]


@pytest.mark.parametrize(
    ("name", "mode"), [("grid@host", "ab"), ("grid@host", "w+b"), ("user@host", "a+b")]
)
def test_other_opens_create_a_name_with_an_at_sign(path, name, mode):
    path.with_name(name).open(mode).close()
    path.with_name(name).open("a+b").close()
    assert sorted(os.listdir(path.parent)) == ["grid", name]


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_APPEND])
def test_lock_files_and_journals_are_created_beside_the_prefix_of_their_name(path, flags):
    path.with_name("link").symlink_to(".")
    names = ["grid@example.org.db-journal", "link@host.lock"]
    for name in names:
        os.close(os.open(path.with_name(name), flags | os.O_CREAT))
    assert set(os.listdir(path.parent)) == {"grid", "link", *names}
