"""Runs `piecelog sync`, and describes trees so that they can be compared."""

import contextlib
import hashlib
import itertools
import json
import os
import random
import re
import shutil
import stat
import subprocess

import requests
from cluster_fixtures import wait_until

MIB = 1 << 20
BUCKET = "archives"
S3_KEYS = {"AWS_ACCESS_KEY_ID": "test-key", "AWS_SECRET_ACCESS_KEY": "test-secret"}


class Sync:
    """A source in a store is in the first cluster, and a target in the second."""

    def __init__(self, source_config, target_config):
        self.configs = {"--source-config": source_config, "--target-config": target_config}
        self.environment = {"PATH": os.environ["PATH"], "PIECELOG_CONFIG": "/nonexistent"}
        self.processes = []

    def start(self, *arguments):
        command = ["piecelog", "sync", "--json", *arguments]
        command += [f"{name}={path}" for name, path in self.configs.items() if name not in command]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        self.processes.append(subprocess.Popen(command, env=self.environment, text=True, **pipes))
        return self.processes[-1]

    def run(self, *arguments):
        """Asserts success, and returns the report."""
        process = self.start(*arguments)
        output, messages = process.communicate()
        assert process.returncode == 0, messages
        return json.loads(output)

    def assert_failure(self, expected_message, *arguments, expected_code=1):
        process = self.start(*arguments)
        _, messages = process.communicate()
        assert process.returncode == expected_code and expected_message in messages, messages

    def kill_processes(self):
        for process in self.processes:
            process.kill()
            process.communicate()


class Route:
    def __init__(self, sync, addresses):
        self.sync, self.addresses = sync, addresses
        self.hops = list(itertools.pairwise(addresses))

    def run(self, *options):
        """Returns the report of each hop."""
        return [self.sync.run(*hop, *options) for hop in self.hops]


class S3Server:
    def __init__(self, endpoint, ca_path):
        self.endpoint, self.ca_path = endpoint, ca_path

    def send_request(self, method, path, data=None, check=True):
        """Returns the body, or None after a failure."""
        command = [
            "curl",
            "--silent",
            "--fail",
            "--noproxy",
            "*",
            "--max-time",
            "30",
            "--request",
            method,
        ]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", ":".join(S3_KEYS.values())]
        command += ["--header", f"x-amz-content-sha256: {hashlib.sha256(data or b'').hexdigest()}"]
        if data is not None:
            command += ["--data-binary", "@-", "--header", "content-type: text/plain"]
        command.append(f"{self.endpoint}/{path}")
        result = subprocess.run(command, input=data, capture_output=True, check=check)
        return None if result.returncode else result.stdout

    def list_keys(self, url):
        """Returns the size of each object below the prefix of `url`."""
        prefix = url.split("/", 3)[3]
        text = self.send_request("GET", f"{BUCKET}?list-type=2&prefix={prefix}").decode()
        return {key: int(size) for key, size in re.findall(r"<Key>(.*?)<.*?<Size>(\d+)<", text)}


def generate_data(size, seed=None):
    return random.Random(seed).randbytes(size)


def hash_data(data):
    return len(data), hashlib.blake2b(data, digest_size=8).hexdigest()


def list_paths(client, directory):
    """Returns the kind of each relative path."""
    kinds = {}
    for name, is_directory in client.list(directory):
        kinds[name] = client.get_entry_kind(f"{directory}/{name}")
        if is_directory:
            children = list_paths(client, f"{directory}/{name}")
            kinds |= {f"{name}/{path}": kind for path, kind in children.items()}
    return kinds


def describe_store_tree(client, directory):
    """Describes each entry. For a file, that includes its first hard link and its tags."""
    description, first_paths = {}, {}
    for path, kind in list_paths(client, directory).items():
        if kind == "file":
            file = client.open(f"{directory}/{path}")
            tags = {tag.name: file.read(version=tag.name).data for tag in file.list_tags()}
            description[path] = {
                "first_path": first_paths.setdefault(file.id, path),
                "latest": hash_data(file.read().data),
                "tags": {name: hash_data(data) for name, data in tags.items()},
                "newest_tag": tags and hash_data(file.read(version="*").data),
            }
        else:
            description[path] = client.read_link(f"{directory}/{path}") if kind == "link" else kind
    return description


def describe_local_tree(directory):
    description, first_paths = {}, {}
    for path in [directory, *sorted(directory.rglob("*"))]:
        name, status = str(path.relative_to(directory)), path.lstat()
        if not name.startswith(".piecelog-sync"):
            names = os.listxattr(path, follow_symlinks=False)
            description[name] = {
                "first_path": first_paths.setdefault(status.st_ino, name),
                "status": (oct(status.st_mode), status.st_uid, status.st_gid, status.st_mtime_ns),
                "attributes": {name: os.getxattr(path, name) for name in names},
                "target": path.is_symlink() and os.readlink(path),
                "data": stat.S_ISREG(status.st_mode) and hash_data(path.read_bytes()),
            }
    return description


def change_randomly(generator, client, directory):
    def choose_path():
        return "/".join([directory, *generator.choices("abc", k=generator.randint(1, 2))])

    def choose_size():
        return generator.randint(0, generator.choice([100, 100_000, 9 * MIB]))

    kinds = list_paths(client, directory)
    paths = [f"{directory}/{path}" for path, kind in kinds.items() if kind == "file"]
    if not paths:
        return client.create(choose_path())
    file, name = client.open(generator.choice(paths)), f"tag-{generator.randrange(4)}"
    operations = [
        lambda: client.create(choose_path()),
        lambda: client.rename(choose_path(), choose_path(), replace=True),
        lambda: client.remove(choose_path()),
        lambda: client.create_hard_link(file.path, choose_path()),
        lambda: client.create_symbolic_link(f"/{name}", choose_path()),
        lambda: file.truncate(choose_size()),
        lambda: file.write(choose_size(), bytes(choose_size())),
        lambda: file.write(choose_size(), generator.randbytes(choose_size())),
        lambda: file.write(choose_size(), generator.randbytes(5000)),
        lambda: file.restore(generator.randint(0, file.stat().version)),
        lambda: file.add_tag(name, replace=True),
        lambda: file.add_tag(name, generator.randint(0, file.stat().version), replace=True),
        lambda: file.remove_tag(name),
    ]
    return generator.choice(operations)()


def form_cluster_again(cluster):
    """Erases all disks of `cluster`, and starts it from the same configuration files."""
    cluster.stop()
    shutil.rmtree(cluster.directory / "data")
    path = cluster.directory / "cluster.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"is_new": True}))
    cluster.start()


def fetch_metrics(url):
    lines = re.findall(r"^piecelog_sync_(\w+) (\S+)$", requests.get(url).text, re.MULTILINE)
    return {name: float(value) for name, value in lines}


def start_with_metrics(sync, *arguments):
    process = sync.start(*arguments, "--metrics-listen", "127.0.0.1:0")
    return process, json.loads(process.stdout.readline())["metrics_url"]


def start_slow_copy(sync, *arguments, rate="16KiB"):
    """Returns a process that has scanned its source, and reads `rate` per second of it."""
    process, url = start_with_metrics(sync, *arguments, "--max-rate", rate)

    def has_begun_to_read():
        with contextlib.suppress(requests.ConnectionError):
            return fetch_metrics(url)["read_bytes_total"] > 0

    wait_until(lambda: has_begun_to_read() or process.poll() is not None)
    return process
