"""Links, special files, extended attributes, ACLs and holes."""

import ctypes
import errno
import os
import socket
import stat
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

AT_FDCWD, RENAME_EXCHANGE = -100, 2
USER_ID, GROUP_ID = 2001, 2002
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="changes the user")


def encode_acl(group_bits):
    """Returns an ACL in which only the owner and the group `GROUP_ID` have permissions."""
    entries = [
        (0x01, 7, -1),
        (0x04, 0, -1),
        (0x08, group_bits, GROUP_ID),
        (0x10, 7, -1),
        (0x20, 0, -1),
    ]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def run_as_user(script, directory, group_id=GROUP_ID):
    """Starts in `directory`, because the user may not search the temporary directory above it."""
    options = {"user": USER_ID, "group": group_id, "extra_groups": [], "cwd": directory}
    return subprocess.call(["sh", "-ec", script], **options) == 0


def test_symbolic_link_leads_to_its_file_on_another_machine_and_in_a_client(
    paths, client, directory
):
    paths[0].write_bytes(b"grid")
    paths[0].with_name("link").symlink_to(paths[0].name)
    link = paths[1].with_name("link")
    assert (link.read_bytes(), os.readlink(link)) == (b"grid", paths[0].name)
    assert (link.lstat().st_mode, link.lstat().st_size) == (
        stat.S_IFLNK | 0o777,
        len(paths[0].name),
    )
    assert client.open(f"{directory}/link").read(0, 9).data == b"grid"
    link.unlink()
    assert paths[0].read_bytes() == b"grid"


def test_hard_links_share_their_content_and_count(paths):
    os.link(paths[0], paths[0].with_name("link"))
    link = paths[1].with_name("link")
    link.write_bytes(b"grid")
    assert link.samefile(paths[1])
    assert (paths[0].read_bytes(), paths[0].stat().st_nlink) == (b"grid", 2)
    paths[0].unlink()
    assert (link.read_bytes(), link.stat().st_nlink) == (b"grid", 1)


def test_directory_counts_its_subdirectories(paths):
    for name in ["a", "b", "a/inner"]:
        (paths[0].parent / name).mkdir()
    assert paths[1].parent.stat().st_nlink == 4
    paths[0].with_name("b").rename(paths[0].parent / "a/b")
    assert [path.stat().st_nlink for path in (paths[1].parent, paths[1].with_name("a"))] == [3, 4]


def test_fifo_and_socket_connect_the_processes_of_one_machine(path, monkeypatch):
    monkeypatch.chdir(path.parent)
    os.mkfifo("pipe")
    with ThreadPoolExecutor() as executor:
        data = executor.submit(path.with_name("pipe").read_bytes)
        path.with_name("pipe").write_bytes(b"step")
        assert data.result() == b"step"
    with socket.socket(socket.AF_UNIX) as server, socket.socket(socket.AF_UNIX) as peer:
        server.bind("socket")
        server.listen()
        peer.connect("socket")
    assert path.with_name("socket").is_socket()
    monkeypatch.undo()


def test_exchange_swaps_two_directories(paths):
    old, new = (paths[0].with_name(name) for name in ("old", "new"))
    for directory in (old, new):
        (directory / directory.name).mkdir(parents=True)
    assert (
        ctypes.CDLL(None).renameat2(AT_FDCWD, bytes(old), AT_FDCWD, bytes(new), RENAME_EXCHANGE)
        == 0
    )
    assert [os.listdir(paths[1].with_name(name)) for name in ("old", "new")] == [["new"], ["old"]]


def test_extended_attributes_appear_on_another_machine(paths):
    assert os.listxattr(paths[1]) == []
    os.setxattr(paths[0], "user.checksum", b"1")
    assert (os.listxattr(paths[1]), os.getxattr(paths[1], "user.checksum")) == (
        ["user.checksum"],
        b"1",
    )
    for name, flags, expected in [
        ("user.checksum", os.XATTR_CREATE, errno.EEXIST),
        ("user.other", os.XATTR_REPLACE, errno.ENODATA),
        ("other.name", 0, errno.EOPNOTSUPP),
    ]:
        with pytest.raises(OSError, match=os.strerror(expected)):
            os.setxattr(paths[1], name, b"2", flags)
    os.removexattr(paths[1], "user.checksum")
    with pytest.raises(OSError, match=os.strerror(errno.ENODATA)):
        os.getxattr(paths[0], "user.checksum")


def test_file_key_is_a_computed_attribute(path, file):
    assert int(os.getxattr(path, "user.piecelog.file_key").split()[2]) == file.id
    assert os.listxattr(path) == []
    with pytest.raises(PermissionError):
        os.setxattr(path, "user.piecelog.file_key", b"1")


def test_access_time_is_stored_and_survives_a_write(paths):
    os.utime(paths[0], ns=(1_000_000_001, 2_000_000_002))
    paths[0].write_bytes(b"grid")
    assert paths[1].stat().st_atime_ns == 1_000_000_001


@needs_root
def test_acl_of_a_directory_admits_a_group_to_its_new_files(start_mount, directory):
    first, second = (start_mount("--allow-other").path / directory[1:] for _ in range(2))
    first.mkdir(exist_ok=True)
    os.setxattr(first, "system.posix_acl_default", encode_acl(4))
    (first / "mean").write_text("1")
    assert run_as_user("cat mean", second)
    assert not run_as_user("echo 2 > mean", second)
    assert not run_as_user("cat mean", second, group_id=GROUP_ID + 1)
    os.setxattr(first / "mean", "system.posix_acl_access", encode_acl(6))
    assert run_as_user("echo 2 >> mean; exec 3<> mean; cat <&3", second)
    (first / "mean").chmod(0o600)
    assert not run_as_user("cat mean", second)


@needs_root
@pytest.mark.parametrize(
    ("script", "expected_mode"),
    [
        ("echo 1 >> model", 0o777),
        (": > model", 0o777),
        ("truncate -s 1 model", 0o777),
        ("fallocate --length 9 model", 0o777),
        ("cat source 1<> model", 0o777),
        ("perl -e 'chown -1, -1, q(model)'", 0o6777),
    ],
)
def test_only_a_change_by_a_user_clears_the_setuid_bit(
    start_mount, directory, script, expected_mode
):
    model = start_mount("--allow-other").path / directory[1:] / "model"
    model.parent.mkdir(exist_ok=True)
    model.write_text("old")
    model.with_name("source").write_text("new")
    model.chmod(0o6777)
    assert run_as_user(script, model.parent)
    assert stat.S_IMODE(model.stat().st_mode) == expected_mode


@needs_root
@pytest.mark.parametrize(
    "script", ["echo 1 >> model", "truncate -s 1 model", "chgrp $(id -g) model"]
)
def test_only_a_user_outside_the_group_clears_a_setgid_bit_without_execution(
    start_mount, directory, script
):
    model = start_mount("--allow-other").path / directory[1:] / "model"
    model.parent.mkdir(exist_ok=True)
    model.write_text("old")
    os.chown(model, USER_ID, GROUP_ID)
    model.chmod(0o2666)
    for group_id, expected_mode in [(GROUP_ID, 0o2666), (GROUP_ID + 1, 0o666)]:
        assert run_as_user(script, model.parent, group_id)
        assert stat.S_IMODE(model.stat().st_mode) == expected_mode


@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_seek_finds_data_and_holes(path, file, mode):
    file.writev([(5000, b"a"), (1 << 36, bytes(range(256)) * 8192)])
    file.truncate(1 << 37)
    with path.open(mode) as stream:
        assert os.fstat(stream.fileno()).st_blocks * 512 == 3 << 20
        offsets = [0]
        for whence in [os.SEEK_DATA, os.SEEK_HOLE] * 2:
            offsets.append(os.lseek(stream.fileno(), offsets[-1], whence))
        assert offsets[1:] == [4096, 8192, 1 << 36, (1 << 36) + (2 << 20)]
        with pytest.raises(OSError, match=os.strerror(errno.ENXIO)):
            os.lseek(stream.fileno(), offsets[-1], os.SEEK_DATA)
