"""`umount` of a running mount."""

import ctypes
import fcntl
import os
import signal
import subprocess
import termios
from contextlib import ExitStack
from pathlib import Path
from struct import pack

import pytest
from cluster_fixtures import wait_until
from mount_calls import read_with_sendfile
from mount_process import Mount

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="umount needs root")

# The mount then behaves as without `CAP_SYS_ADMIN`.
WITHOUT_BIND_MOUNT = ["strace", "-Df", "-o", os.devnull, "--seccomp-bpf"]
WITHOUT_BIND_MOUNT += ["--trace=fanotify_init,open_tree"]
WITHOUT_BIND_MOUNT += ["--inject=fanotify_init,open_tree:error=EPERM"]
LAUNCHERS = pytest.mark.parametrize("launcher", [[], WITHOUT_BIND_MOUNT], ids=["root", "user"])


def check_seek_and_lock(file, writer, reader):
    for data in (b"data", b"ne"):
        file.truncate(0)
        file.append(data)
        assert writer.seek(0, os.SEEK_END) == len(data)
    fcntl.lockf(reader, fcntl.LOCK_SH)
    assert read_with_sendfile(reader.fileno()) == os.pread(reader.fileno(), 9, 0) == data


@LAUNCHERS
def test_seek_to_the_end_and_lock_work_after_a_lazy_unmount(start_mount, file, launcher):
    mount = start_mount(*["--allow-cached-size"] * bool(launcher), launcher=launcher)
    path = mount.path / file.path[1:]
    with path.open("r+b") as writer, path.open("rb") as reader:
        subprocess.check_call(["umount", "--lazy", mount.path])
        check_seek_and_lock(file, writer, reader)
    assert mount.process.wait(60) == 0


def test_seek_to_the_end_and_lock_work_in_a_detached_directory(start_mount, file):
    mount = start_mount()
    directory = os.open(mount.path, os.O_PATH)
    subprocess.check_call(["umount", "--lazy", mount.path])
    path = Path(f"/proc/self/fd/{directory}{file.path}")
    with path.open("r+b") as writer, path.open("rb") as reader:
        os.close(directory)
        check_seek_and_lock(file, writer, reader)
    assert mount.process.wait(60) == 0


@LAUNCHERS
def test_mount_updates_open_files_after_a_move(start_mount, file, tmp_path, launcher):
    with ExitStack() as stack:
        # Linux moves no mount whose parent is shared.
        subprocess.check_call(["mount", "--bind", "--make-private", tmp_path, tmp_path])
        stack.callback(subprocess.check_call, ["umount", "--lazy", tmp_path])
        mount = start_mount(*["--allow-cached-size"] * bool(launcher), launcher=launcher)
        target = tmp_path / "new \\ name"
        target.mkdir()
        subprocess.check_call(["mount", "--move", mount.path, target])
        path = target / file.path[1:]
        with path.open("r+b") as writer, path.open("rb") as reader:
            check_seek_and_lock(file, writer, reader)
            file.truncate(100)
            wait_until(lambda: fcntl.ioctl(writer, termios.FIONREAD, bytes(4)) == pack("i", 98))
    assert mount.process.wait(60) == 0


def test_sigterm_removes_a_moved_mount(start_mount, tmp_path):
    with ExitStack() as stack:
        subprocess.check_call(["mount", "--bind", "--make-private", tmp_path, tmp_path])
        stack.callback(subprocess.check_call, ["umount", "--lazy", tmp_path])
        mount, target = start_mount(), tmp_path / "target"
        target.mkdir()
        subprocess.check_call(["mount", "--move", mount.path, target])
        mount.stop()
        assert str(target) not in Path("/proc/self/mountinfo").read_text()


def test_removal_of_a_mark_does_not_make_the_mount_busy(start_mount, file, tmp_path):
    """A lookup makes its mount busy, so no removal may use the mount point."""

    def list_removals():
        return [line for line in trace.read_text().splitlines() if "FAN_MARK_REMOVE" in line]

    trace = tmp_path / "trace"
    launcher = ["strace", "-D", "-f", "-z", "-e", "trace=fanotify_mark", "-o", trace]
    mount = start_mount(launcher=launcher)
    (mount.path / file.path[1:]).read_bytes()
    wait_until(list_removals)
    subprocess.check_call(["umount", mount.path])
    assert mount.process.wait(60) == 0
    assert not any(mount.path.name in line for line in list_removals())


@pytest.fixture
def neighbor_path(tmp_path):
    """A file beside the mount points, on a tmpfs. A wrong fanotify mark then blocks only that."""
    subprocess.check_call(["mount", "--types", "tmpfs", "--make-private", "none", tmp_path])
    (path := tmp_path / "neighbor").write_bytes(b"data")
    yield path
    subprocess.check_call(["umount", "--lazy", tmp_path])


def test_mount_on_the_working_directory_blocks_no_other_file(neighbor_path, start_mount, file):
    mount = start_mount(launcher=["sh", "-c", 'cd "$2" && exec "$0" "$1" .'])
    path = mount.path / file.path[1:]
    with path.open("r+b") as source, path.with_name("copy").open("wb") as target:
        assert subprocess.check_output(["cat", neighbor_path], timeout=10) == b"data"
        file.append(b"new")
        assert os.copy_file_range(source.fileno(), target.fileno(), 3) == 3


def test_unmount_during_a_start_without_fsmount_blocks_no_other_file(
    neighbor_path, start_mount, file
):
    launcher = ["strace", "-Df", "-o", os.devnull, "--seccomp-bpf", "--trace=fanotify_init,fsopen"]
    launcher += ["--inject=fanotify_init:delay_enter=250ms", "--inject=fsopen:error=ENOSYS"]
    mount = start_mount(launcher=launcher)
    directory = os.open(mount.path, os.O_PATH)
    try:
        subprocess.check_call(["umount", "--lazy", mount.path])
        # A lookup waits until the mount has set its mark.
        os.stat(file.path[1:], dir_fd=directory)
        assert subprocess.check_output(["cat", neighbor_path], timeout=10) == b"data"
    finally:
        os.close(directory)
    assert mount.process.wait(60) == 0


def test_mount_that_is_covered_during_its_start_blocks_no_other_file(neighbor_path, cluster):
    def resume_start():
        # A SIGCONT can precede the injected SIGSTOP.
        mount.process.send_signal(signal.SIGCONT)
        return mount.process.poll() is not None or "mounted" in log_path.read_text()

    path, log_path = (neighbor_path.with_name(name) for name in ("mount", "mount.log"))
    path.mkdir()
    launcher = ["strace", "-Df", "-o", os.devnull, "--trace=mount,move_mount"]
    launcher += ["--inject=mount,move_mount:signal=SIGSTOP:when=1"]
    with log_path.open("w") as log, Mount(cluster, path, launcher=launcher, stderr=log) as mount:
        mount.wait_until_mounted()
        assert ctypes.CDLL(None).mount(b"none", bytes(path), b"tmpfs", 0, None) == 0
        (path / "data").write_bytes(b"data")
        wait_until(resume_start)
        assert subprocess.check_output(["cat", path / "data"], timeout=10) == b"data"
