"""With the MPI-IO layer, a program gets the results of its MPI library on the mount."""

import fcntl
import json
import re
import select
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import count
from pathlib import Path

import numpy as np
import pytest
from cluster_fixtures import wait_until
from mount_calls import is_waiting_for_mount
from process_helpers import pause_processes

import piecelog

LIBRARY_DIRECTORY = Path(__file__).parents[3] / "target/debug/prefix/lib"
RANDOM_STEP_COUNT = 250

for_each_implementation = pytest.mark.parametrize("implementation", ["mpich", "openmpi"])


@pytest.fixture
def build_command(tmp_path):
    def build(implementation, source_name, *arguments, rank_count=1, uses_layer=True):
        source = Path(__file__).with_name("programs") / source_name
        program = tmp_path / f"{source.stem}-{implementation}"
        if not program.exists():
            subprocess.check_call([f"mpicc.{implementation}", "-pthread", source, "-o", program])
        library = LIBRARY_DIRECTORY / f"libpiecelog_mpiio_{implementation}.so"
        launcher = [f"mpiexec.{implementation}", "-n", str(rank_count), "env"]
        return [*launcher, f"LD_PRELOAD={library if uses_layer else ''}", program, *arguments]

    return build


@pytest.fixture
def run_scenario(cluster, build_command):
    def run(implementation, name, path, rank_count=1, cluster=cluster, **variables):
        command = build_command(
            implementation, "mpi_io_scenarios.c", name, path, rank_count=rank_count
        )
        subprocess.run(command, env=cluster.get_environment() | variables, check=True, timeout=300)

    return run


class Job:
    """One rank, which runs the commands of `run_commands` in `mpi_io_scenarios.c`."""

    def __init__(self, process):
        self.process = process
        self.process_id = int(self.read_result())

    def send_command(self, command):
        print(command, file=self.process.stdin, flush=True)

    def read_result(self):
        return self.process.stdout.readline().strip()

    def run_command(self, command):
        self.send_command(command)
        return self.read_result()


@pytest.fixture
def start_job(start_mount, build_command):
    """It depends on `start_mount`, so that each job ends before its mount."""

    def start(cluster, path, launcher=()):
        command = [*launcher, *build_command("mpich", "mpi_io_scenarios.c", "commands", path)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        process = subprocess.Popen(command, env=cluster.get_environment(), **pipes)
        return Job(stack.enter_context(process))

    with ExitStack() as stack:
        yield start


def read_integers(file):
    return np.frombuffer(file.read().data, np.int32).tolist()


@pytest.mark.parametrize("seed", [1, 13])
@for_each_implementation
def test_random_program_has_the_results_of_the_library(
    cluster, build_command, implementation, seed, path, tmp_path
):
    def run_program(path, uses_layer):
        arguments = "mpi_io_random.c", path, str(seed), str(RANDOM_STEP_COUNT)
        command = build_command(implementation, *arguments, rank_count=2, uses_layer=uses_layer)
        output = subprocess.check_output(command, env=cluster.get_environment(), timeout=300)
        return output.decode().splitlines(), path.read_bytes()

    expected_lines, expected_data = run_program(tmp_path / "local", uses_layer=False)
    lines, data = run_program(path, uses_layer=True)
    assert len(expected_lines) == 2 * (RANDOM_STEP_COUNT + 1)
    assert lines == expected_lines
    assert data == expected_data


@for_each_implementation
def test_preallocation_only_extends_the_file(run_scenario, implementation, path, file):
    run_scenario(implementation, "preallocate", path)
    assert read_integers(file) == [1, 2, 3, 4, 0, 0, 0, 0]
    assert file.stat().version == 3


@for_each_implementation
def test_threads_share_the_individual_file_pointer(run_scenario, implementation, path, file):
    run_scenario(implementation, "threads", path)
    assert sorted(read_integers(file)) == list(range(1, 81))


@pytest.mark.parametrize("name", ["shared", "sieving-hint", "sequential", "external32"])
@for_each_implementation
def test_library_rewrites_no_byte_between_its_elements(
    run_scenario, implementation, name, path, file
):
    file.write(0, np.full(5, 9, np.int32))
    run_scenario(implementation, name, path, OMPI_MCA_fcoll="vulcan")
    assert read_integers(file) == [1, 9, 2, 9, 3]
    assert file.diff(1, file.stat().version) == [(0, 4), (8, 4), (16, 4)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a write of the layer takes no lock")
def test_sieving_job_without_the_layer_excludes_its_writes(cluster, start_job, path, file):
    """This process stands for that job, which writes the byte between those of the layer."""
    job = start_job(cluster, path)
    with path.open("r+b", buffering=0) as writer:
        fcntl.lockf(writer, fcntl.LOCK_EX, 3)
        job.send_command("write ab")
        select.select([job.process.stdout], [], [], 60)
        writer.write(b"\0-\0")
    assert (job.read_result(), file.read().data) == ("done", b"a-b")


def test_copies_of_the_file_type_may_interleave(run_scenario, path, file):
    run_scenario("openmpi", "transpose", path)
    assert read_integers(file) == [1, 3, 5, 2, 4, 6]


def test_open_mpi_writes_a_partial_element(run_scenario, path, file):
    run_scenario("openmpi", "partial-element", path)
    assert read_integers(file) == [1, 2, 3, 4]


def test_noncontiguous_read_of_mpich_continues_with_zeros(run_scenario, path):
    run_scenario("mpich", "spaced-buffer", path)


@for_each_implementation
def test_sync_and_close_report_a_failed_write(
    run_scenario, implementation, client, directory, path, file
):
    client.set_quota(directory, max_bytes=100_000)
    run_scenario(implementation, "quota", path, rank_count=2)
    assert file.stat().size == 0


@for_each_implementation
def test_refused_open_returns_its_error(run_scenario, implementation, path, tmp_path):
    config = str(tmp_path / "absent.toml")
    run_scenario(implementation, "refused-open", path, rank_count=2, PIECELOG_CONFIG=config)


def test_first_open_outlasts_the_default_timeout(cluster, build_command, path, file, tmp_path):
    config, text = tmp_path / "job.toml", cluster.config.read_text()
    command = build_command("mpich", "mpi_io_scenarios.c", "preallocate", path)
    environment = cluster.get_environment() | {"PIECELOG_CONFIG": str(config)}
    with socket.create_server(("127.0.0.1", 0)) as silent_seed:
        seeds = f'seeds = ["127.0.0.1:{silent_seed.getsockname()[1]}"]'
        config.write_text(re.sub(r"seeds = \[[^]]*]", seeds, text))
        with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE) as job:
            message = next((line for line in job.stderr if b"piecelog: " in line), b"")
            config.with_suffix(".new").write_text(text)
            config.with_suffix(".new").replace(config)
            job.communicate()
    assert b"cannot connect" in message and job.returncode == 0
    assert read_integers(file)[:4] == [1, 2, 3, 4]


@pytest.mark.parametrize("name", ["run/grid", "run/grid@step-*", "run@step-*/grid", "link"])
@for_each_implementation
def test_ranks_of_a_read_only_open_share_one_version(
    run_scenario, implementation, name, start_mount, client, directory
):
    def write_step(step):
        file.write(0, np.int32(step).tobytes())
        if name == "run@step-*/grid":
            client.add_directory_tag(f"{directory}/run", "step-latest", replace=True)
        elif name != "run/grid":
            file.add_tag("step-latest", replace=True)

    def write_steps():
        for step in count(2):
            if is_finished.wait(0.002):
                return
            write_step(step)

    file, is_finished = client.create(f"{directory}/run/grid"), threading.Event()
    write_step(1)
    mount_directory = start_mount().path / directory[1:]
    (mount_directory / "link").symlink_to("run/grid@step-*")
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_steps)
        try:
            run_scenario(implementation, "read-only", mount_directory / name, rank_count=2)
        finally:
            is_finished.set()
        writer.result()


@pytest.fixture
def read_changing_file(cluster, build_command):
    """Returns the first byte that each of two ranks reads in `mpi_io_concurrent_change.c`."""

    def read_file(implementation, working_directory, name, **variables):
        arguments = "mpi_io_concurrent_change.c", working_directory, name
        command = build_command(implementation, *arguments, rank_count=2)
        environment = cluster.get_environment() | variables
        return subprocess.check_output(command, env=environment, text=True, timeout=300)

    return read_file


@pytest.mark.parametrize("name", ["grid", "link"])
@pytest.mark.parametrize("parent", ["06:00", "x" * 250], ids=["colon", "long"])
@for_each_implementation
def test_read_only_open_of_a_relative_name_shares_one_version(
    read_changing_file, implementation, parent, name, client, directory, path
):
    client.create(f"{directory}/{parent}/12:00/grid").write(0, b"a")
    working_directory, target = path.parent / parent, "12:00/grid"
    (working_directory / "link").symlink_to(target)
    if name == "grid":
        working_directory, target = working_directory / "12:00", "grid"
    assert read_changing_file(implementation, working_directory, name, TARGET=target) == "aa"


@pytest.mark.parametrize("version_count", [1, 3])
@for_each_implementation
def test_read_only_open_ignores_earlier_versions_of_a_replacement(
    read_changing_file, implementation, version_count, client, directory, path
):
    """`grid@2` is absent in the replacement, or precedes its rename."""
    file, replacement = (client.create(f"{directory}/run/{name}") for name in ["grid", "new"])
    for _ in range(2):
        file.write(0, b"a")
    for data in [b"-", b"-", b"c"][-version_count:]:
        replacement.write(0, data)
    variables = {"TARGET": "grid", "RENAMING_RANK": "0"}
    values = read_changing_file(implementation, path.parent / "run", "grid", **variables)
    assert client.open(f"{directory}/run/grid").read().data == b"c"
    assert len(values) == 2 and set(values) <= set("abc")


@pytest.mark.xfail(
    strict=True,
    raises=subprocess.CalledProcessError,
    reason="Open MPI hangs if the open of `grid@2` fails on some ranks only",
)
def test_read_only_open_completes_after_a_write_and_a_replacement(
    read_changing_file, client, directory, path
):
    file = client.create(f"{directory}/run/grid")
    for _ in range(2):
        file.write(0, b"a")
    client.create(f"{directory}/run/new").write(0, b"c")
    variables = {"TARGET": "grid", "RENAMING_RANK": "1", "MPIEXEC_TIMEOUT": "20"}
    assert len(read_changing_file("openmpi", path.parent / "run", "grid", **variables)) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no selector fits in the name")
def test_read_only_open_of_a_long_name_shares_one_version(
    read_changing_file, client, directory, path
):
    name = "x" * 230 + "/grid"
    client.create(f"{directory}/{name}").write(0, b"a")
    assert read_changing_file("openmpi", path.parent, name, TARGET=name) == "aa"


def test_atomic_write_completes_beside_another_writer(run_scenario, path, file):
    with ThreadPoolExecutor() as executor:
        job = executor.submit(run_scenario, "mpich", "large-atomic-write", path)
        while not job.done():
            file.write(0, b"header")
        job.result()
    assert file.stat().size == 2 << 20


def test_atomic_read_waits_for_the_lock_of_a_forwarded_write(cluster, start_job, path):
    job = start_job(cluster, path)
    assert job.run_command("atomic on") == "done"
    with path.open("r+b", buffering=0) as writer:
        fcntl.lockf(writer, fcntl.LOCK_EX, 1, 2)
        writer.write(b"a")
        job.send_command("read ??")
        wait_until(lambda: is_waiting_for_mount(job.process_id))
        writer.write(b"-b")
    assert job.read_result() == "ab"
    with path.open("r+b") as writer:
        fcntl.lockf(writer, fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.parametrize("lock", ["flock of the parent", "lock after the open", "lock of the data"])
def test_revoked_lock_stops_the_layer(private_cluster, start_mount, lock, start_job):
    mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    lock_name = "grid" if lock == "lock of the data" else "lock"
    is_flock = lock == "flock of the parent"
    with piecelog.connect(private_cluster.config) as client:
        file = client.create("/grid")
        launcher = ["flock", mount.path / lock_name] if is_flock else []
        job = start_job(private_cluster, mount.path / "grid", launcher)
        if not is_flock:
            assert job.run_command(f"lock {mount.path / lock_name}") == "done"
        assert job.run_command("write abc") == "done"
        assert (file.stat().version, file.read().data) == (1, b"a\0b\0c")
        with pause_processes(mount.process.pid), (other_mount.path / lock_name).open("a") as holder:
            (fcntl.flock if is_flock else fcntl.lockf)(holder, fcntl.LOCK_EX)
            file.write(0, b"newer")
        assert job.run_command("write xyz") == "failed"
        assert job.run_command("read ???") == ("failed" if lock_name == "grid" else "nwr")
        assert file.read().data == b"newer"


def test_ranks_under_a_lock_write_one_version_each(cluster, build_command, path, file):
    command = build_command("mpich", "mpi_io.c", "collective", path, rank_count=4)
    subprocess.check_call(
        ["flock", path.with_name("lock"), *command], env=cluster.get_environment()
    )
    result, expected = file.read(), np.arange(2 * 3 * 91 * 180, dtype=np.float32)
    assert (result.version, result.data) == (4, expected.tobytes())


def test_job_continues_after_a_crash_of_the_mount(cluster, start_mount, start_job, file):
    mount = start_mount()
    job = start_job(cluster, mount.path / file.path[1:])
    assert job.run_command("write ab") == "done"
    mount.kill()
    assert job.run_command("write c") == "done"
    assert job.run_command("read ??") == "cb"


def test_opens_of_a_process_share_one_lease(private_cluster, start_mount, run_scenario):
    def allocate_lease_id():
        with piecelog.connect(private_cluster.config) as client, client.open("/grid").pin():
            pins = json.loads(private_cluster.run_command("pin", "ls", "/grid", "--json"))
            return max(pin["lease"] for pin in pins)

    private_cluster.run_command("settings", "--lease-timeout", "60s")
    (path := start_mount(cluster=private_cluster).path / "grid").write_bytes(b"data")
    first_lease_id = allocate_lease_id()
    run_scenario("mpich", "reopen", path, cluster=private_cluster)
    assert allocate_lease_id() == first_lease_id + 2
