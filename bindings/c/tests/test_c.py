from pathlib import Path


def test_c_program(run_program, client):
    compiler_command = ["cc", "-std=c99", "-pedantic", "-Wall", "-Wextra", "-Werror"]
    source = Path(__file__).with_name("api.c")
    result = run_program(compiler_command, source, "piecelog")
    assert result.returncode == 0, result.stderr
    assert client.open("/c/writes").read().data == b"ab1212CD34E"
