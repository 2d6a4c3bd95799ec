from pathlib import Path

import pytest


@pytest.mark.parametrize("variant", ["THREAD_LOCAL_DATA", "BLOCKED_SIGNAL", "EXIT_HANDLER"])
def test_library_does_not_crash_its_host_program(run_program, client, directory, variant):
    compiler_command = ["cc", "-std=c11", "-Wall", "-Wextra", "-Werror", f"-D{variant}"]
    source, path = Path(__file__).with_name("host_program.c"), f"{directory}/grid"
    result = run_program(compiler_command, source, "piecelog", path)
    assert result.returncode == 0, result.stderr
    assert client.open(path).read(0, 4) == (2, b"last")
