"""Unmodified MPI programs write through the native client, once the MPI-IO layer is loaded."""

import subprocess
from pathlib import Path

import h5py
import numpy as np
import pytest
import xarray as xr

import piecelog

LIBRARY_DIRECTORY = Path(__file__).parents[3] / "target/debug/prefix/lib"
EXPECTED_GRID = np.arange(2 * 3 * 91 * 180, dtype=np.float32).reshape(2, 3, 91, 180)

for_each_implementation = pytest.mark.parametrize("implementation", ["mpich", "openmpi"])


@pytest.fixture
def run_mpi_program(cluster, tmp_path):
    def compile_and_run(
        implementation, source_name, *arguments, rank_count=4, package=None, link=False, **variables
    ):
        compiler = "mpicc" if source_name.endswith(".c") else "mpifort"
        source = Path(__file__).with_name("programs") / source_name
        library = LIBRARY_DIRECTORY / f"libpiecelog_mpiio_{implementation}.so"
        flags = ["-Wl,--as-needed", library] if link else []
        if package:
            flags += subprocess.check_output(["pkg-config", "--cflags", "--libs", package]).split()
        subprocess.run([f"{compiler}.{implementation}", source, *flags], cwd=tmp_path, check=True)
        launcher = [f"mpiexec.{implementation}", "-n", str(rank_count), "env"]
        command = [*launcher, f"LD_PRELOAD={'' if link else library}", tmp_path / "a.out"]
        environment = cluster.get_environment() | variables
        return subprocess.check_output([*command, *arguments], env=environment, timeout=300)

    return compile_and_run


@pytest.mark.parametrize("mode", ["independent", "collective", "atomic"])
@for_each_implementation
def test_each_call_is_one_version(run_mpi_program, implementation, mode, paths, file):
    run_mpi_program(implementation, "mpi_io.c", mode, *paths, link=mode == "atomic")
    result = file.read()
    assert (result.version, result.data) == (4, EXPECTED_GRID.tobytes())


@for_each_implementation
def test_random_datatypes_select_the_bytes_of_a_message(
    run_mpi_program, implementation, path, file
):
    write_count = int(run_mpi_program(implementation, "mpi_io_datatypes.c", path, rank_count=1))
    # A truncation precedes each write, and that of the empty file may create no version.
    assert file.stat().version in [2 * write_count - 1, 2 * write_count]


@pytest.mark.parametrize("link", [False, True])
@for_each_implementation
def test_fortran_bindings_reach_the_layer(run_mpi_program, implementation, link, path, file):
    run_mpi_program(implementation, "mpi_io_interleaved.f90", path, link=link)
    result = file.read()
    assert (result.version, result.data) == (4, np.arange(400_000, dtype=np.int32).tobytes())


def test_forwarded_calls_and_invalid_arguments(run_mpi_program, path, file):
    run_mpi_program("mpich", "mpi_io_forwarded.c", path)
    expected = np.arange(12, dtype="=i4").tobytes() + np.arange(12, 16, dtype=">i4").tobytes()
    assert file.read().data == expected


@pytest.mark.parametrize("mode", ["independent", "collective"])
def test_parallel_hdf5_and_pnetcdf(run_mpi_program, mode, paths):
    run_mpi_program("mpich", "hdf5.c", mode, *paths, package="hdf5-mpich")
    with h5py.File(paths[0]) as result:
        assert np.array_equal(result["grid"], EXPECTED_GRID)
    run_mpi_program("openmpi", "pnetcdf.c", mode, *paths, package="pnetcdf")
    with xr.open_dataset(paths[1], engine="scipy") as dataset:
        assert np.array_equal(dataset.grid, EXPECTED_GRID)


def test_linked_layer_serves_a_program_that_calls_only_hdf5(run_mpi_program, tmp_path, paths):
    run_mpi_program("mpich", "hdf5.c", "collective", *paths, package="hdf5-mpich", link=True)
    assert b"libpiecelog_mpiio_mpich.so" in subprocess.check_output(["ldd", tmp_path / "a.out"])


def test_fill_values_precede_the_data_of_other_ranks(run_mpi_program, paths):
    run_mpi_program("mpich", "fill_value.c", "3", *paths, rank_count=2, package="hdf5-mpich")
    with h5py.File(paths[0]) as result:
        assert np.array_equal(result["values"][:].ravel(), np.arange(3000))


@for_each_implementation
def test_local_file_needs_no_cluster(run_mpi_program, implementation, tmp_path):
    path, config = tmp_path / "local", tmp_path / "absent.toml"
    run_mpi_program(implementation, "mpi_io.c", "independent", path, PIECELOG_CONFIG=str(config))
    assert path.read_bytes() == EXPECTED_GRID.tobytes()


def test_mount_of_another_cluster_gets_its_own_data(run_mpi_program, private_cluster, path, file):
    with piecelog.connect(private_cluster.config) as other_client:
        other_file = other_client.create(file.path)
        config = str(private_cluster.config)
        run_mpi_program("mpich", "mpi_io.c", "collective", path, PIECELOG_CONFIG=config)
        assert other_file.stat().version == 0
    assert file.read().data == EXPECTED_GRID.tobytes()


def test_missing_configuration_fails_the_open(run_mpi_program, path, file, tmp_path, capfd):
    config = str(tmp_path / "absent.toml")
    with pytest.raises(subprocess.CalledProcessError):
        run_mpi_program("mpich", "mpi_io.c", "independent", path, PIECELOG_CONFIG=config)
    assert "check PIECELOG_CONFIG" in capfd.readouterr().err
    assert file.stat().size == 0
