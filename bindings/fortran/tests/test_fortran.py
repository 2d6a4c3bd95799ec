from pathlib import Path


def test_fortran_program(run_program):
    source = Path(__file__).with_name("api.f90")
    result = run_program(["gfortran", "-std=f2018", "-Wall", "-Werror"], source, "piecelog-fortran")
    assert result.stdout.strip() == "passed", result.stderr
    # The last call of the program fails without a stat argument.
    assert result.returncode == 1
    assert "/fortran/absent" in result.stderr
