"""The packages, built from the binaries of the tests, work outside the checkout."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
PYTHON_PROGRAM = """
import importlib.metadata, sys, piecelog
assert piecelog.__file__.startswith(sys.prefix)
assert importlib.metadata.entry_points(group="fsspec.specs")["piecelog"]
file = piecelog.connect().create("/grid")
file.add_tag("step-1", file.write(0, b"forecast"))
"""

pytestmark = pytest.mark.xdist_group("packages")


def run(command, **options):
    return subprocess.check_output(command, text=True, **options)


@pytest.fixture(scope="module")
def packages(tmp_path_factory):
    directory = tmp_path_factory.mktemp("packages")
    run([ROOT / "scripts/build-packages", "--from-test-build", directory])
    return directory


@pytest.fixture(scope="module")
def root(packages, tmp_path_factory):
    """An empty system, into which dpkg has installed the package and then upgraded it."""
    root = tmp_path_factory.mktemp("root")
    for name in ["etc/passwd", "etc/group", "var/lib/dpkg/status"]:
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).touch()
    options = [f"--root={root}", f"--log={root}/log", "--force-depends,not-root,script-chrootless"]
    environment = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"}
    for _ in range(2):
        run(["dpkg", *options, "--install", *packages.glob("*.deb")], env=environment)
    return root


@pytest.fixture(scope="module")
def environment(root):
    """Has a running cluster of the installed binary, and no path into the checkout."""
    environment = {
        "PATH": f"{root}/usr/bin:/usr/bin:/bin",
        "LD_LIBRARY_PATH": f"{root}/usr/lib",
        "PIECELOG_CONFIG": f"{root}/cluster/client.toml",
    }
    run(["piecelog", "cluster", "up", "--dir", root / "cluster"], env=environment)
    yield environment
    run(["piecelog", "cluster", "down", "--dir", root / "cluster"], env=environment)


def test_units_name_installed_programs_and_users(root):
    units = list(root.glob("usr/lib/systemd/system/*"))
    assert {unit.name for unit in units} == {unit.name for unit in ROOT.glob("deploy/*.service")}
    for unit in units:
        (program,) = re.findall(r"^ExecStart=/(\S+)", unit.read_text(), re.MULTILINE)
        assert os.access(root / program, os.X_OK)
    assert (root / "etc/passwd").read_text().startswith("piecelog:")
    assert os.access(root / "usr/sbin/mount.piecelog", os.X_OK)
    assert "Depends: libc6" in (root / "var/lib/dpkg/status").read_text()


def test_wheel_writes_to_the_installed_cluster(packages, environment, tmp_path):
    run([sys.executable, "-m", "venv", "--without-pip", tmp_path])
    python, pip = tmp_path / "bin/python", [sys.executable, "-m", "pip"]
    run([*pip, "--python", python, "install", "--no-index", *packages.glob("*.whl")], cwd=tmp_path)
    run([python, "-c", PYTHON_PROGRAM], env=environment, cwd=tmp_path)
    assert run(["piecelog", "read", "/grid@step-1"], env=environment) == "forecast"


def run_program(root, environment, directory, compiler, package, source):
    variables = {"PKG_CONFIG_PATH": f"{root}/usr/lib/pkgconfig", "PKG_CONFIG_SYSROOT_DIR": root}
    flags = run(["pkg-config", "--cflags", "--libs", package], env=environment | variables).split()
    run([compiler, ROOT / "bindings" / source, *flags], env=environment, cwd=directory)
    command = [directory / "a.out"]
    return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)


def test_c_program_runs_with_the_installed_library(root, environment, tmp_path):
    result = run_program(root, environment, tmp_path, "cc", "piecelog", "c/tests/api.c")
    assert result.returncode == 0, result.stderr


def test_fortran_program_runs_with_the_installed_module(root, environment, tmp_path):
    source = "fortran/tests/api.f90"
    result = run_program(root, environment, tmp_path, "gfortran", "piecelog-fortran", source)
    assert result.stdout.strip() == "passed", result.stderr


@pytest.mark.parametrize("implementation", ["mpich", "openmpi"])
def test_mpiio_layer_finds_its_libraries(root, implementation):
    libraries = run(["ldd", root / f"usr/lib/libpiecelog_mpiio_{implementation}.so"], env={})
    assert f"{root}/usr/lib/libpiecelog_mpiio.so" in libraries and "not found" not in libraries
