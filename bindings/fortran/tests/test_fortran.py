import subprocess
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
    assert result.returncode == 0


def append_argument(run_program, tmp_path, directory, argument):
    """Appends the Fortran expression `argument`, and returns the printed `stat` and file size."""
    source = tmp_path / "ambiguous.f90"
    source.write_text(f"""
        call append_argument([1, 2, 3])
        contains
        subroutine append_argument(values)
          use iso_c_binding
          use iso_fortran_env
          use piecelog
          type :: cell
            integer :: level = 1, flags(2) = 0
          end type
          type, extends(cell) :: moist_cell
            integer :: humidity = 0
          end type
          type :: column
            integer :: height = 0
            type(moist_cell) :: top
          end type
          type(column), target :: columns(3)
          class(cell), pointer :: tops(:)
          type(c_ptr) :: addresses(3) = c_null_ptr
          integer :: values(0:*), stat
          type(piecelog_client) :: client
          type(piecelog_file) :: file
          type(piecelog_file_status) :: status
          type(cell), target :: cells(3)
          class(*), pointer :: levels(:)
          levels => cells%level
          tops => columns%top
          call client%connect()
          call client%create("{directory}/levels", file)
          call file%append({argument}, stat=stat)
          call file%stat(status)
          print "(i0, 1x, i0)", stat, status%size
        end subroutine
        end
    """)
    result = run_program(["gfortran"], source, "piecelog-fortran")
    result.check_returncode()
    return result.stdout.strip()


@pytest.mark.parametrize(
    "argument", ["values", "levels", "levels(2:3)", "tops", "cells", "[addresses]", "values(0)"]
)
def test_ambiguous_argument_does_not_compile(run_program, tmp_path, directory, capfd, argument):
    with pytest.raises(subprocess.CalledProcessError):
        append_argument(run_program, tmp_path, directory, argument)
    expected = "assumed-size array" if argument == "values" else "no matching specific binding"
    assert expected in capfd.readouterr().err.replace("assumed size", "assumed-size")


@pytest.mark.parametrize(
    ("argument", "expected_size"),
    [
        ("values(3:command_argument_count() + 1)", 0),
        ("pack(values(0:2), values(0:2) > 3)", 0),
        ("columns%top%level", 12),
        ("transfer(addresses, [0_int8])", 24),
        ("reshape(values(0:2), [1, 1, 1, 1, 1, 3, 1])", 12),
        ("int(values(0:2), int16)", 6),
        ("int(values(0:2), int64)", 24),
        ("real(values(0:2))", 12),
        ("real(values(0:2), real64)", 24),
        ("real(values(0:2), real128)", 48),
        ("cmplx(values(0:2))", 24),
        ("cmplx(values(0:2), kind=real64)", 48),
        ("values(0:2) > 1", 12),
        ("logical(values(0:2) > 1, c_bool)", 3),
    ],
)
def test_size_of_an_argument(run_program, tmp_path, directory, argument, expected_size):
    assert append_argument(run_program, tmp_path, directory, argument) == f"0 {expected_size}"
