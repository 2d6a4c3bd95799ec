"""32-bit callers, and kernels that lack a system call."""

import errno
import fcntl
import os
import platform
import subprocess
from pathlib import Path

import pytest
from mount_calls import FLOCK_STRUCTURE, copy_range


def build_launcher(call_name):
    launcher = ["strace", "-Df", "-o", os.devnull, "--seccomp-bpf", f"--trace={call_name}"]
    return [*launcher, f"--inject={call_name}:error=ENOSYS"]


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the program is for x86")
def test_each_call_of_a_32_bit_program_is_one_version(paths, file, tmp_path):
    def is_locked(offset):
        request = FLOCK_STRUCTURE.pack(fcntl.F_WRLCK, os.SEEK_SET, offset, 1, 0)
        return (
            FLOCK_STRUCTURE.unpack(fcntl.fcntl(other, fcntl.F_GETLK, request))[0] == fcntl.F_WRLCK
        )

    program, source = tmp_path / "program", Path(__file__).with_name("programs") / "compat_calls.c"
    subprocess.check_call(
        ["gcc", "-m32", "-nostdlib", "-static", "-fno-pic", "-o", program, source]
    )
    reader, writer = os.pipe()
    with (
        paths[0].open("r+b") as stream,
        paths[1].open("r+b") as other,
        open(reader),
        open(writer, "w") as pipe,
    ):
        try:
            process = subprocess.Popen(
                [program], stdin=stream, stdout=subprocess.PIPE, stderr=reader
            )
        except OSError as error:
            assert error.errno == errno.ENOEXEC
            pytest.skip("the kernel runs no 32-bit programs")
        with process, pipe:
            assert process.stdout.readline(), f"line {process.wait()} has failed"
            assert [offset for offset in range(1200, 1210) if is_locked(offset)] == [1203, 1205]
    assert file.stat()[:2] == (4, (1 << 32) + 12)
    assert file.read(0, 1207).data == b"hello\n" + b"ab" * 600 + b"\0"
    assert file.read(1 << 32, 99).data == bytes(7) + b"large"


def test_mount_works_without_close_range(start_mount, file):
    path = start_mount(launcher=build_launcher("close_range")).path / file.path[1:]
    with path.open("r+b") as stream:
        file.append(b"data")
        assert stream.seek(0, os.SEEK_END) == 4
        assert copy_range(stream.fileno(), path, 0, 9) == b"data"


def test_missing_system_call_is_named_at_the_start(cluster, tmp_path):
    command = [*build_launcher("pidfd_getfd"), "piecelog", "mount", tmp_path]
    environment = cluster.get_environment()
    result = subprocess.run(
        command, env=environment, check=False, capture_output=True, text=True, timeout=60
    )
    assert result.returncode == 1
    assert "pidfd_getfd" in result.stderr and "Linux 5.10" in result.stderr
