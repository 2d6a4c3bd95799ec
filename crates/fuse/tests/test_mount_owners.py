"""Ordinary users on mounts that root shares with `--allow-other`."""

import os
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")

USER_ID, OTHER_USER_ID, PROJECT_GROUP_ID = 1001, 1002, 2000


@pytest.fixture
def directories(start_mount, client, directory):
    """The paths of a world-writable directory in two mounts."""
    client.create_directory(directory)
    paths = [start_mount("--allow-other").path / directory[1:] for _ in range(2)]
    paths[0].chmod(0o777)
    return paths


def run_as_user(user_id, directory, script, groups=(), **options):
    """Return the standard output and error of a shell script."""
    options |= {"user": user_id, "group": user_id, "extra_groups": groups, "umask": 0o002}
    options |= {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "cwd": directory}
    return subprocess.run(script, shell=True, text=True, check=False, **options).stdout


def get_permissions(path):
    status = path.lstat()
    return stat.S_IMODE(status.st_mode), status.st_uid, status.st_gid


def test_creator_owns_a_new_file(directories):
    assert run_as_user(USER_ID, directories[0], "echo one > log; echo two >> log") == ""
    assert run_as_user(USER_ID, directories[1], "chmod 600 log; cat log") == "one\ntwo\n"
    assert get_permissions(directories[0] / "log") == (0o600, USER_ID, USER_ID)
    assert "Permission denied" in run_as_user(OTHER_USER_ID, directories[0], "cat log")


def test_user_makes_large_calls_in_a_private_directory(directories, client, directory):
    script = """umask 077; mkdir private; cd -P private
        dd if=/dev/urandom of=data bs=3M count=1 iflag=fullblock status=none
        cat <> data > copy; cmp data copy"""
    assert run_as_user(USER_ID, directories[0], script) == ""
    assert client.stat(f"{directory}/private/data")[:2] == (1, 3 << 20)


def test_entry_without_an_owner_belongs_to_the_mount_until_chown(directories, file):
    assert get_permissions(directories[0] / "grid") == (0o644, 0, 0)
    assert "not permitted" in run_as_user(USER_ID, directories[0], f"chown {USER_ID} grid")
    os.chown(directories[1] / "grid", USER_ID, -1)
    script = f"chgrp {PROJECT_GROUP_ID} grid"
    assert "not permitted" in run_as_user(USER_ID, directories[0], script)
    assert run_as_user(USER_ID, directories[0], script, [PROJECT_GROUP_ID]) == ""
    assert get_permissions(directories[1] / "grid") == (0o644, USER_ID, PROJECT_GROUP_ID)


def test_descriptor_of_a_former_owner_cannot_change_the_mode(directories):
    os.chown(directories[0], USER_ID, USER_ID)
    assert run_as_user(USER_ID, directories[0], "touch data") == ""
    with (directories[0] / "data").open() as stream:
        os.chown(directories[1] / "data", OTHER_USER_ID, -1)
        assert "not permitted" in run_as_user(USER_ID, "/", "chmod 777 /dev/stdin", stdin=stream)
    assert get_permissions(directories[0] / "data") == (0o664, OTHER_USER_ID, USER_ID)


def test_sticky_directory_protects_the_entries_of_other_users(directories):
    assert run_as_user(USER_ID, directories[0], "echo data > log") == ""
    directories[1].chmod(0o1777)
    for script in ("rm -f log", "mv log moved", "touch new; mv -f new log"):
        assert "not permitted" in run_as_user(OTHER_USER_ID, directories[0], script)
    assert run_as_user(USER_ID, directories[1], "cat log; rm log") == "data\n"


def test_setgid_directory_gives_its_group_to_new_entries(directories):
    os.chown(directories[0], -1, PROJECT_GROUP_ID)
    directories[0].chmod(0o2770)
    script = "mkdir run; echo one > run/log"
    assert run_as_user(USER_ID, directories[0], script, [PROJECT_GROUP_ID]) == ""
    script = "echo two >> run/log; cat run/log"
    assert run_as_user(OTHER_USER_ID, directories[1], script, [PROJECT_GROUP_ID]) == "one\ntwo\n"
    for name, mode in {"run": 0o2775, "run/log": 0o664}.items():
        assert get_permissions(directories[1] / name) == (mode, USER_ID, PROJECT_GROUP_ID)


def test_concurrent_creators_share_one_file(directories):
    script = "for index in $(seq 10); do echo >> $index; done"
    with ThreadPoolExecutor(4) as executor:
        outputs = executor.map(lambda path: run_as_user(USER_ID, path, script), directories * 2)
    assert list(outputs) == [""] * 4
    assert [path.stat().st_size for path in directories[0].iterdir()] == [4] * 10
