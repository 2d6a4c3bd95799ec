from pathlib import Path


def test_broken_connections_raise_no_signal_and_change_no_handler(run_program):
    compiler_command = ["cc", "-std=c99", "-pedantic", "-Wall", "-Wextra", "-Werror"]
    result = run_program(compiler_command, Path(__file__).with_name("signals.c"), "piecelog")
    assert result.returncode == 0, result.stderr
