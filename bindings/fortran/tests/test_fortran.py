from pathlib import Path

import pytest


def test_fortran_program(run_program):
    source = Path(__file__).with_name("api.f90")
    result = run_program(["gfortran", "-std=f2018", "-Wall", "-Werror"], source, "piecelog-fortran")
    assert result.stdout.strip() == "passed", result.stderr
    # The last call of the program fails without a stat argument.
    assert result.returncode == 1
    assert "/fortran/absent" in result.stderr


@pytest.mark.parametrize("optimization", ["-O0", "-O2"])
def test_noncontiguous_arguments(run_program, directory, optimization):
    source = Path(__file__).with_name("layouts.f90")
    compiler_command = ["gfortran", "-std=f2018", optimization]
    result = run_program(compiler_command, source, "piecelog-fortran", f"{directory}/grid")
    assert result.stdout.strip() == "passed", result.stderr
    assert result.returncode == 1
    assert "assumed-size" in result.stderr
