"""Unmodified programs write one file through two mounts, with default hints, and others read it."""

import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import h5py
import numpy as np
import pytest
import xarray as xr

EXPECTED_GRID = np.arange(2 * 3 * 91 * 180, dtype=np.float32).reshape(2, 3, 91, 180)


def run_command(*command, **options):
    return subprocess.check_output(command, text=True, timeout=300, **options)


@pytest.fixture
def write_grid(cluster, paths, tmp_path):
    """A function that runs a program on four ranks, and returns the path of the file it wrote."""

    def compile_and_run(implementation, source_name, mode, package=None):
        compiler = "mpicc" if source_name.endswith(".c") else "mpifort"
        source = Path(__file__).with_name("programs") / source_name
        flags = run_command("pkg-config", "--cflags", "--libs", package).split() if package else []
        run_command(f"{compiler}.{implementation}", source, *flags, cwd=tmp_path)
        output_paths = [path.with_name("output") for path in paths]
        command = [f"mpiexec.{implementation}", "-n", "4", tmp_path / "a.out", mode, *output_paths]
        run_command(*command, env=cluster.get_environment())
        return output_paths[1]

    return compile_and_run


@pytest.mark.parametrize("mode", ["independent", "collective", "atomic"])
@pytest.mark.parametrize("implementation", ["mpich", "openmpi"])
def test_mpi_io(write_grid, implementation, mode):
    path = write_grid(implementation, "mpi_io.c", mode)
    assert np.array_equal(np.memmap(path, np.float32, "r"), EXPECTED_GRID.ravel())


@pytest.mark.parametrize("initial_size", [0, 1000, 20_000_000])
def test_preallocation_keeps_the_data_of_other_ranks(
    cluster, start_mount, file, tmp_path, initial_size
):
    size = 20_000_000
    file.write(0, b"o" * initial_size)
    paths = [start_mount().path / file.path[1:] for _ in range(2)]
    run_command("mpicc.mpich", Path(__file__).with_name("programs") / "preallocate.c", cwd=tmp_path)
    command = ["mpiexec.mpich", "-n", "2", tmp_path / "a.out", str(size), *paths]
    run_command(*command, env=cluster.get_environment())
    assert file.read().data.count(b"n") == size


@pytest.mark.parametrize("member_count", [1, 3])
def test_fill_values_keep_the_data_of_other_ranks(
    cluster, start_mount, file, tmp_path, member_count
):
    paths = [start_mount().path / file.path[1:] for _ in range(2)]
    flags = run_command("pkg-config", "--cflags", "--libs", "hdf5-mpich").split()
    source = Path(__file__).with_name("programs") / "fill_value.c"
    run_command("mpicc.mpich", source, *flags, cwd=tmp_path)
    command = ["mpiexec.mpich", "-n", "2", tmp_path / "a.out", str(member_count), *paths]
    run_command(*command, env=cluster.get_environment())
    with h5py.File(paths[0]) as result:
        assert np.array_equal(result["values"][:].ravel(), np.arange(1000 * member_count))


def test_fortran_direct_access_with_halos(write_grid):
    path = write_grid("mpich", "direct_access.f90", "independent")
    assert path.read_bytes() == EXPECTED_GRID.tobytes()


@pytest.mark.parametrize("mode", ["independent", "collective"])
def test_pnetcdf_and_netcdf_readers(write_grid, mode):
    path = write_grid("openmpi", "pnetcdf.c", mode, "pnetcdf")
    assert "time = UNLIMITED ; // (2 currently)" in run_command("ncdump", "-h", path)
    run_command("ncks", "-4", path, path.with_name("nco.nc"))
    run_command("cdo", "-s", "copy", path.with_name("nco.nc"), path.with_name("cdo.nc"))
    for name, engine in [("output", "scipy"), ("nco.nc", "h5netcdf"), ("cdo.nc", "netcdf4")]:
        with xr.open_dataset(path.with_name(name), engine=engine) as dataset:
            assert np.array_equal(dataset.grid, EXPECTED_GRID)


@pytest.mark.parametrize("mode", ["independent", "collective"])
def test_parallel_hdf5(write_grid, mode):
    with h5py.File(write_grid("mpich", "hdf5.c", mode, "hdf5-mpich")) as file:
        assert np.array_equal(file["grid"], EXPECTED_GRID)


def test_concurrent_appends_of_grib_messages(paths, file, tmp_path):
    def append_messages(rank):
        message_path = tmp_path / f"{rank}.grib"
        run_command(
            "cdo", "-s", "-f", "grb2", "-b", "P24", f"random,r1440x721,{rank}", message_path
        )
        message = message_path.read_bytes()
        with paths[rank % 2].open("ab", buffering=0) as stream:
            assert [stream.write(message) for _ in range(3)] == [len(message)] * 3
        return message

    with ThreadPoolExecutor(8) as executor:
        messages = list(executor.map(append_messages, range(1, 9)))

    content, size = paths[0].read_bytes(), len(messages[0])
    assert size > 3_000_000
    ranks = [
        messages.index(content[start : start + size]) for start in range(0, len(content), size)
    ]
    assert sorted(ranks) == sorted([*range(8)] * 3)
    assert int(run_command("grib_count", paths[1])) == file.stat().version == 24


@pytest.mark.parametrize("engine", ["psync", "libaio"])
def test_fio_verifies_random_writes(path, tmp_path, engine):
    options = ["--rw=randwrite", "--bsrange=1k-3m", "--size=24m", "--numjobs=2", "--iodepth=4"]
    options += [f"--ioengine={engine}", "--verify=crc32c", f"--directory={path.parent}"]
    assert "err= 0" in run_command("fio", "--name=verify", *options, cwd=tmp_path)


def test_random_reads_of_a_snapshot(path, file):
    rng = random.Random(1)
    content = rng.randbytes(30_000_000)
    file.write(0, content)
    with path.open("rb", buffering=0) as stream:
        for _ in range(100):
            offset, length = (
                stream.seek(rng.randrange(len(content))),
                rng.choice([9, 5000, 3 << 20]),
            )
            assert stream.read(length) == content[offset : offset + length]
