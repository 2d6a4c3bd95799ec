"""A change of attributes is checked against the current inode, and applies to that."""

import errno
import os
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from test_mount_owners import OTHER_USER_ID, PROJECT_GROUP_ID, USER_ID, get_permissions

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")

ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"
ACL_ENTRIES = [(0x01, 7, -1), (0x02, 7, USER_ID), (0x04, 7, -1), (0x10, 7, -1), (0x20, 5, -1)]
ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ACL_ENTRIES)
CALL_SCRIPT = """
import os, sys
os.setgroups([])
os.setgid({user_id})
os.setuid({user_id})
try:
    {call}
except OSError as error:
    print(error.errno)
"""


@pytest.fixture
def paths(start_mount, file):
    """The paths of `file` in two shared mounts."""
    return [start_mount("--allow-other").path / file.path[1:] for _ in range(2)]


@contextmanager
def open_descriptor(path, flags=os.O_RDONLY):
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def call_as_user(user_id, descriptor, call):
    """Return the error number of `call`, or 0. It has `descriptor` as `{}`, and nothing else uses that."""
    script = CALL_SCRIPT.format(user_id=user_id, call=call.replace("{}", str(descriptor)))
    return int(subprocess.check_output([sys.executable, "-c", script], pass_fds=[descriptor]) or 0)


@pytest.mark.parametrize("kind", ["file", "directory"])
def test_descriptor_of_a_former_owner_changes_nothing(paths, kind):
    path, other_path = paths if kind == "file" else [path.parent for path in paths]
    calls = [
        f"os.setxattr({{}}, {ACCESS_ACL!r}, {ACL!r})",
        f"os.removexattr({{}}, {ACCESS_ACL!r})",
        "os.fchmod({}, 0o777)",
        f"os.fchown({{}}, {USER_ID}, -1)",
        f"os.fchown({{}}, -1, {USER_ID})",
        "os.utime({}, (1, 1))",
    ]
    calls += [f"os.setxattr({{}}, {DEFAULT_ACL!r}, {ACL!r})"] * (kind == "directory")
    os.chown(path, USER_ID, USER_ID)
    with open_descriptor(path) as descriptor:
        os.chown(other_path, OTHER_USER_ID, OTHER_USER_ID)
        other_path.chmod(0o700)
        assert [call_as_user(USER_ID, descriptor, call) for call in calls] == [errno.EPERM] * len(
            calls
        )
        assert call_as_user(USER_ID, descriptor, "os.utime({})") == errno.EACCES
    assert get_permissions(path) == (0o700, OTHER_USER_ID, OTHER_USER_ID) and not os.listxattr(path)


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        (lambda descriptor: os.fchown(descriptor, -1, 7), (0o644, OTHER_USER_ID, 7)),
        (lambda descriptor: os.fchown(descriptor, USER_ID, USER_ID), (0o644, USER_ID, USER_ID)),
        (lambda descriptor: os.fchmod(descriptor, 0o600), (0o600, OTHER_USER_ID, OTHER_USER_ID)),
        (os.utime, (0o644, OTHER_USER_ID, OTHER_USER_ID)),
    ],
    ids=["group", "owner", "mode", "times"],
)
def test_change_through_an_older_descriptor_follows_a_chown(paths, change, expected):
    os.chown(paths[0], USER_ID, USER_ID)
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        os.chown(paths[1], OTHER_USER_ID, OTHER_USER_ID)
        change(descriptor)
    assert get_permissions(paths[1]) == expected


def test_owner_cannot_set_the_setgid_bit_of_a_foreign_group_through_an_older_descriptor(paths):
    os.chown(paths[0], USER_ID, USER_ID)
    with open_descriptor(paths[0]) as descriptor:
        os.chown(paths[1], -1, PROJECT_GROUP_ID)
        assert call_as_user(USER_ID, descriptor, "os.fchmod({}, 0o2755)") == 0
    assert get_permissions(paths[1]) == (0o755, USER_ID, PROJECT_GROUP_ID)


def test_capability_lets_another_user_change_the_mode(paths):
    os.chown(paths[0], OTHER_USER_ID, OTHER_USER_ID)
    command = ["setpriv", f"--reuid={USER_ID}", "--inh-caps=+fowner", "--ambient-caps=+fowner"]
    subprocess.check_call([*command, "chmod", "600", paths[0].name], cwd=paths[0].parent)
    assert get_permissions(paths[1]) == (0o600, OTHER_USER_ID, OTHER_USER_ID)


NAMESPACE_SCRIPT = """
import ctypes, os, sys
CLONE_NEWUSER = 0x10000000
print(ctypes.CDLL(None).unshare(CLONE_NEWUSER), flush=True)
input()
os.setgid(0)
os.setuid(0)
os.fchmod(int(sys.argv[1]), 0o600)
"""


def test_root_of_a_user_namespace_changes_the_mode_of_a_file_with_an_unmapped_group(paths):
    os.chown(paths[0], OTHER_USER_ID, PROJECT_GROUP_ID)
    with open_descriptor(paths[0]) as descriptor:
        command = [sys.executable, "-c", NAMESPACE_SCRIPT, str(descriptor)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(command, pass_fds=[descriptor], **pipes) as child:
            if int(child.stdout.readline()) != 0:
                pytest.skip("user namespaces are unavailable")
            Path(f"/proc/{child.pid}/uid_map").write_text(f"0 {USER_ID} 1\n1 {OTHER_USER_ID} 1")
            Path(f"/proc/{child.pid}/gid_map").write_text(f"0 {USER_ID} 1")
            child.communicate(b"\n")
    assert get_permissions(paths[1]) == (0o600, OTHER_USER_ID, PROJECT_GROUP_ID)


def test_concurrent_changes_of_the_user_and_the_group_both_apply(paths):
    with ThreadPoolExecutor(2) as executor:
        for number in range(1, 31):
            list(executor.map(os.chown, paths, (number, -1), (-1, number)))
            assert get_permissions(paths[0]) == (0o644, number, number)


@pytest.mark.parametrize(("name", "expected"), [(DEFAULT_ACL, 0o2775), (ACCESS_ACL, 0o775)])
def test_only_an_access_acl_clears_the_setgid_bit(paths, name, expected):
    os.chown(directory := paths[0].parent, USER_ID, PROJECT_GROUP_ID)
    directory.chmod(0o2775)
    with open_descriptor(directory) as descriptor:
        assert call_as_user(USER_ID, descriptor, f"os.setxattr({{}}, {name!r}, {ACL!r})") == 0
    assert get_permissions(directory)[0] == expected


KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@pytest.mark.parametrize(
    "mount_index", [0, pytest.param(1, marks=KNOWN_ISSUE)], ids=["same-mount", "other-mount"]
)
def test_write_clears_privileges_that_were_set_after_the_open(paths, mount_index):
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        paths[mount_index].chmod(0o6777)
        assert call_as_user(USER_ID, descriptor, "os.write({}, b'data')") == 0
    assert get_permissions(paths[1])[0] == 0o777
