"""A pytest plugin for all bindings. It runs real clusters with the `piecelog` binary on PATH."""

import json
import os
import random
import signal
import socket
import subprocess
import threading
import time
import tomllib
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import pytest

import piecelog

# CI runs as root, on few cores.
OPEN_MPI_VARIABLES = {
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    "OMPI_MCA_rmaps_base_oversubscribe": "1",
}


class Cluster:
    def __init__(self, directory, *options):
        self.directory = directory
        self.config = directory / "client.toml"
        self.start(*options)

    def start(self, *options):
        subprocess.run(["piecelog", "cluster", "up", "--dir", self.directory, *options], check=True)

    def stop(self):
        subprocess.run(["piecelog", "cluster", "down", "--dir", self.directory], check=True)

    def get_process_ids(self):
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return [node["pid"] for node in nodes]

    def kill_node(self, index):
        os.kill(self.get_process_ids()[index], signal.SIGKILL)

    def get_environment(self):
        return {**os.environ, **OPEN_MPI_VARIABLES, "PIECELOG_CONFIG": str(self.config)}

    def run_command(self, *arguments):
        command = ["piecelog", *arguments]
        return subprocess.check_output(command, env=self.get_environment(), text=True).strip()

    def create_writer_config(self, directory, *options):
        """Returns a configuration in `directory` whose new token has the name of that file's stem."""
        name = f"writer-{uuid.uuid4()}"
        config = directory / f"{name}.toml"
        self.run_command("token", "create", name, "--role", "writer", "--output", config, *options)
        return config

    def replace_token(self):
        """Writes a new token to the client configuration, revokes the old one and returns the new."""
        token = self.run_command("token", "create", "replacement", "--role", "admin")
        text = self.config.read_text()
        self.config.write_text(text.replace(tomllib.loads(text)["token"], token))
        self.run_command("token", "revoke", "admin")
        return token

    def restart_with_new_ca_and_addresses(self):
        paths = [self.directory / "cluster.json", self.config, *self.directory.glob("nodes/*.toml")]
        nodes = json.loads(paths[0].read_text())["nodes"]
        host = choose_loopback_address()
        listeners = {node["address"]: socket.create_server((host, 0)) for node in nodes}
        self.stop()
        for step in ["trust", "issue", "finish"]:
            self.run_command("rotate-ca", "--dir", self.directory, step)
        for old_address, listener in listeners.items():
            with listener:
                new_address = f"{host}:{listener.getsockname()[1]}"
            for path in paths:
                path.write_text(path.read_text().replace(f'"{old_address}"', f'"{new_address}"'))
        self.start()


def choose_loopback_address():
    """Returns a random loopback address, on which no parallel test can take a released port."""
    return ".".join(["127", *(str(random.SystemRandom().randint(1, 254)) for _ in range(3))])


def wait_until(condition, timeout=60):
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline, f"the condition is still false after {timeout} s"
        time.sleep(0.05)


def is_expired(file, version):
    try:
        file.read(0, 1, version=version)
    except piecelog.VersionExpiredError:
        return True
    return False


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    yield cluster
    cluster.stop()


@pytest.fixture
def private_cluster(tmp_path):
    """A cluster with a short lease timeout, which the test may stop."""
    cluster = Cluster(tmp_path / "cluster", "--lease-timeout", "2s")
    yield cluster
    cluster.stop()


@pytest.fixture
def client(cluster):
    with piecelog.connect(cluster.config) as client:
        yield client


@pytest.fixture
def fs(cluster):
    return fsspec.filesystem("piecelog", config=str(cluster.config))


@pytest.fixture
def directory():
    return f"/{uuid.uuid4()}"


@pytest.fixture
def file(client, directory):
    return client.create(f"{directory}/grid")


@pytest.fixture
def republished_path(client, directory):
    """A path that a rename continually replaces with a new file of the same content."""

    def publish_file():
        client.create(f"{path}.new").write(0, b"content")
        client.rename(f"{path}.new", path, replace=True)

    def publish_until_stopped():
        while not stop.is_set():
            publish_file()

    path, stop = f"{directory}/published", threading.Event()
    publish_file()
    with ThreadPoolExecutor() as executor:
        publisher = executor.submit(publish_until_stopped)
        yield path
        stop.set()
        publisher.result()


@pytest.fixture(scope="session")
def native_environment(cluster):
    """The environment in which to compile and run C and Fortran programs."""
    prefix = Path(__file__).parents[3] / "target/debug/prefix"
    assert prefix.exists(), f"{prefix} does not exist: run `scripts/test build`"
    return {**cluster.get_environment(), "PKG_CONFIG_PATH": f"{prefix}/lib/pkgconfig"}


@pytest.fixture
def run_program(native_environment, tmp_path):
    """A function that compiles a source file with the flags of a pkg-config package and runs it."""

    def compile_and_run(compiler_command, source, package, *arguments):
        query = ["pkg-config", "--cflags", "--libs", package]
        flags = subprocess.check_output(query, env=native_environment).split()
        subprocess.run([*compiler_command, source, *flags], cwd=tmp_path, check=True)
        command = [tmp_path / "a.out", *arguments]
        return subprocess.run(
            command, env=native_environment, capture_output=True, text=True, check=False
        )

    return compile_and_run
