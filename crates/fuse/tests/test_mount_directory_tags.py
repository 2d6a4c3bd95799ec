"""`DIRECTORY@SELECTOR/PATH` in programs that know nothing of versions."""

import errno
import fcntl
import os
import subprocess
import time
from pathlib import Path

import pytest
from cluster_fixtures import wait_until


def test_a_tag_equals_a_copy_from_before_the_live_files_were_removed(
    start_mount, client, directory, tmp_path
):
    def describe_entries(path):
        command = ["find", ".", "-printf", r"%p %y %m %n %T@ %l\n"]
        return sorted(subprocess.check_output(command, cwd=path).splitlines())

    live = start_mount().path / directory[1:]
    (live / "tiles").mkdir(parents=True)
    (live / "tiles/0").write_bytes(os.urandom(3_000_000))
    (live / "tiles/link").symlink_to("0")
    (live / "hard").hardlink_to(live / "tiles/0")
    os.setxattr(live / "hard", "user.units", b"K")
    os.utime(live / "hard", (1e9, 1e9))
    (live / "tiles").chmod(0o750)
    subprocess.check_call(["cp", "-a", live, tmp_path / "copy"])
    expected = describe_entries(live)
    client.add_directory_tag(directory, "step-1")
    subprocess.check_call(["rm", "-r", live / "tiles", live / "hard"])
    with pytest.raises(OSError, match="not empty"):
        live.rmdir()

    tagged = Path(f"{live}@step-1")
    assert describe_entries(tagged) == expected
    subprocess.check_call(["diff", "-r", tagged, tmp_path / "copy"])
    assert os.getxattr(tagged / "tiles/0", "user.units") == b"K"
    assert all(entry.inode() == entry.stat().st_ino for entry in os.scandir(tagged))
    with open(tagged / "hard", "rb") as stream:
        fcntl.flock(stream, fcntl.LOCK_SH)
        assert os.fstat(stream.fileno()).st_size == len(stream.read()) == 3_000_000
    assert not (tagged / "absent").exists() and not Path(f"{live}@step-2").exists()


def test_no_change_below_a_tag_reaches_the_live_directory(path, client, directory):
    path.write_bytes(b"data")
    client.add_directory_tag(directory, "step-1")
    tagged, status = Path(f"{path.parent}@step-1"), path.stat()
    for change in [
        lambda: (tagged / "grid").write_bytes(b"other"),
        lambda: (tagged / "new").touch(),
        lambda: (tagged / "new").mkdir(),
        lambda: (tagged / "grid").unlink(),
        lambda: (tagged / "grid").chmod(0o600),
        lambda: (tagged / "grid").rename(path.with_name("moved")),
        lambda: path.rename(tagged / "moved"),
        lambda: os.truncate(tagged / "grid", 0),
        lambda: os.setxattr(tagged, "user.units", b"K"),
        lambda: tagged.chmod(0o700),
    ]:
        with pytest.raises(OSError) as failure:
            change()
        assert failure.value.errno == errno.EROFS
    assert os.listdir(path.parent) == ["grid"] and path.stat() == status


def test_an_open_directory_holds_one_resolution_of_a_pattern(path, client, directory):
    def read_file():
        with open("grid", "rb", opener=lambda *call: os.open(*call, dir_fd=descriptor)) as stream:
            return stream.read()

    path.write_bytes(b"first")
    client.add_directory_tag(directory, "step-1")
    descriptor = os.open(f"{path.parent}@step-*", os.O_RDONLY)
    try:
        path.write_bytes(b"second")
        client.add_directory_tag(directory, "step-2")
        assert Path(f"{path.parent}@step-*/grid").read_bytes() == b"second"
        assert Path(f"{path.parent}@step-1/grid").read_bytes() == read_file() == b"first"
        client.remove_directory_tag(directory, "step-1")
        with pytest.raises(OSError, match="Stale"):
            read_file()
    finally:
        os.close(descriptor)


def test_a_path_through_an_ended_tag_is_stale_and_not_absent(path, client, directory):
    """Zarr would return the fill value for an absent chunk."""
    path.write_bytes(b"data")
    client.add_directory_tag(directory, "step-1")
    assert Path(f"{path.parent}@step-1/grid").read_bytes() == b"data"
    client.remove_directory_tag(directory, "step-1")
    for selector, expected_errno in [
        ("step-1", errno.ESTALE),
        ("step-*", errno.ESTALE),
        ("step-2", errno.ENOENT),
    ]:
        with pytest.raises(OSError) as failure:
            Path(f"{path.parent}@{selector}/grid").read_bytes()
        assert failure.value.errno == expected_errno
    client.add_directory_tag(directory, "step-1")
    assert Path(f"{path.parent}@step-1/grid").read_bytes() == b"data"


def test_an_ended_tag_is_stale_after_the_removal_of_its_directory(path, client, directory):
    client.create(f"{directory}/run/grid")
    version = client.add_directory_tag(f"{directory}/run", "step-1")
    client.remove_directory_tag(f"{directory}/run", "step-1")
    client.remove_tree(f"{directory}/run")
    for selector in ["step-1", "step-*", version]:
        with pytest.raises(OSError, match="Stale"):
            (path.with_name(f"run@{selector}") / "grid").read_bytes()
    path.with_name("run@step-2").mkdir()


def test_a_name_may_end_with_the_tag_version_of_another_directory(path, client, directory):
    path.with_name("job").mkdir()
    client.add_directory_tag(f"{directory}/job", "own")
    version = client.add_directory_tag(directory, "step-1")
    client.remove_directory_tag(directory, "step-1")
    path.with_name(f"job@{version}").mkdir()


def test_an_open_directory_keeps_its_resolution_after_a_crash(start_mount, client, file, directory):
    mount = start_mount()
    file.write(0, b"first")
    client.add_directory_tag(directory, "step-1")
    descriptor = os.open(f"{mount.path}{directory}@step-*", os.O_RDONLY)
    try:
        file.write(0, b"second")
        client.add_directory_tag(directory, "step-2")
        mount.kill()
        with open("grid", "rb", opener=lambda *call: os.open(*call, dir_fd=descriptor)) as stream:
            assert stream.read() == b"first"
        assert os.listdir(descriptor) == ["grid"]
    finally:
        os.close(descriptor)


def test_a_selector_follows_no_link(start_mount, client, directory):
    """The kernel would check no directory on the way to its target."""
    client.create(f"{directory}/private/secret")
    client.create_directory(f"{directory}/tenant")
    for name in ("", "/private"):
        client.add_directory_tag(f"{directory}{name}", "step-1")
    path = start_mount("--subdirectory", f"{directory}/tenant").path
    (path / "link").symlink_to("../private")
    for name in ("link@step-1", "link@step-*", "..@step-1", "@step-1"):
        with pytest.raises(FileNotFoundError):
            os.listdir(path / name)


def test_copies_of_two_tags_share_no_file(path, client, directory, tmp_path):
    path.with_name("hard").hardlink_to(path)
    for step, mode in [(1, 0o644), (2, 0o600)]:
        path.chmod(mode)
        client.add_directory_tag(directory, f"step-{step}")
    tags = [Path(f"{path.parent}@step-{step}") for step in (1, 2)]
    subprocess.check_call(["cp", "-a", *tags, tmp_path])
    statuses = [(tmp_path / tag.name / "grid").stat() for tag in tags]
    assert [(item.st_mode & 0o777, item.st_nlink) for item in statuses] == [(0o644, 2), (0o600, 2)]


@pytest.mark.parametrize("selector", ["step-1", "step-*"])
def test_times_advance_whenever_a_selector_selects_another_tree(path, client, directory, selector):
    def replace_tag():
        client.add_directory_tag(directory, "step-1", replace=True)

    def add_tag_again():
        client.remove_directory_tag(directory, "step-1")
        client.add_directory_tag(directory, "step-1")

    changes = [replace_tag, add_tag_again]
    if "*" in selector:
        changes.append(lambda: client.add_directory_tag(directory, "step-2"))
        changes.append(lambda: client.remove_directory_tag(directory, "step-2"))
    client.add_directory_tag(directory, "step-1")
    tagged, inode_numbers = Path(f"{path.parent}@{selector}"), set()
    for index, change in enumerate(changes):
        path.write_bytes(b"%d" % index)
        # `make` would now build a target from the tree that the selector still selects.
        build_time = time.time_ns()
        wait_until(lambda: time.time_ns() > build_time + 2_000_000)  # noqa: B023
        change()
        for status in (tagged.stat(), (tagged / "grid").stat()):
            assert min(status.st_mtime_ns, status.st_ctime_ns) > build_time
            assert status.st_ino not in inode_numbers
            inode_numbers.add(status.st_ino)


def test_removal_of_a_tag_that_a_pattern_does_not_match_changes_nothing(path, client, directory):
    def get_identity():
        status = os.stat(f"{path.parent}@step-*/grid")
        return status.st_ino, status.st_mtime_ns, status.st_ctime_ns

    client.add_directory_tag(directory, "step-1")
    expected = get_identity()
    for index in range(12):
        path.write_bytes(b"%d" % index)
        client.add_directory_tag(directory, f"backup-{index}")
        client.remove_directory_tag(directory, f"backup-{index}")
        assert get_identity() == expected
