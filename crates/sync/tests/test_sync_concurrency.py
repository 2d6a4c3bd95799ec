"""Both sides change during the passes, which overlap and are paused or killed.

A scan is no snapshot, so each file may be from another instant of the run. A directory tag is exact.
"""

import contextlib
import itertools
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from sync_support import MIB, describe_store_tree, generate_data, list_paths, start_slow_copy

import piecelog

pytestmark = pytest.mark.xdist_group("sync-concurrency")

FILE_BYTES = 96 << 10
ROUND_COUNT = 5


class StoreTree:
    def __init__(self, client, top):
        self.client, self.top, self.address = client, top, top

    def write_file(self, path, data):
        self.client.create(f"{self.top}/{path}", exist_ok=True).write(0, data)

    def rename_entry(self, source, target):
        self.client.rename(f"{self.top}/{source}", f"{self.top}/{target}", replace=True)

    def link_file(self, source, target):
        self.client.create_hard_link(f"{self.top}/{source}", f"{self.top}/{target}")

    def read_files(self):
        paths = [path for path, kind in list_paths(self.client, self.top).items() if kind == "file"]
        paths = [path for path in paths if ".piecelog-" not in path]
        return {path: self.client.pin(f"{self.top}/{path}").read() for path in paths}


class LocalTree:
    def __init__(self, top):
        self.top, self.address = top, f"file://{top}"

    def write_file(self, path, data):
        (self.top / path).parent.mkdir(parents=True, exist_ok=True)
        with open(os.open(self.top / path, os.O_WRONLY | os.O_CREAT), "wb", buffering=0) as file:
            file.write(data)

    def rename_entry(self, source, target):
        (self.top / source).rename(self.top / target)

    def link_file(self, source, target):
        (self.top / target).hardlink_to(self.top / source)

    def read_files(self):
        paths = [path.relative_to(self.top) for path in filter(Path.is_file, self.top.rglob("*"))]
        return {str(path): (self.top / path).read_bytes() for path in paths}


def encode_content(key, step):
    return (b"%8d%8d" % (key, step)) * (FILE_BYTES // 16)


def decode_content(data):
    key, step = int(data[:8]), int(data[8:16])
    assert data == encode_content(key, step), "the file is torn"
    return key, step


class Workload:
    """Changes a source in which each key always has one file, and records its states."""

    def __init__(self, tree, seed):
        self.tree, self.generator, self.steps = tree, random.Random(seed), itertools.count(1)
        self.directories = ["run/a", "run/b/nested"]
        # The index of the directory, the name and the step of each key.
        self.files = [(key % 2, f"file-{key}", 0) for key in range(6)]
        for key in range(len(self.files)):
            tree.write_file(self.get_path(key), encode_content(key, 0))
        self.states, self.tags = [self.describe_state()], {}

    def get_path(self, key):
        index, name, _ = self.files[key]
        return f"{self.directories[index]}/{name}"

    def describe_state(self):
        return {self.get_path(key): (key, file[2]) for key, file in enumerate(self.files)}

    def change_randomly(self):
        step, key = next(self.steps), self.generator.randrange(len(self.files))
        (index, name, old_step), path = self.files[key], self.get_path(key)
        match self.generator.choice(["write", "write", "replace", "move", "rename", "tag"]):
            case "write":
                self.tree.write_file(path, encode_content(key, step))
                self.files[key] = (index, name, step)
            case "replace":
                self.tree.write_file("incomplete", encode_content(key, step))
                self.tree.rename_entry("incomplete", path)
                self.files[key] = (index, name, step)
            case "move":
                self.files[key] = (1 - index, f"file-{key}-{step}", old_step)
                self.tree.rename_entry(path, self.get_path(key))
            case "rename":
                old_path, self.directories[index] = self.directories[index], f"run/moved-{step}"
                self.tree.rename_entry(old_path, self.directories[index])
            case "tag" if isinstance(self.tree, StoreTree):
                self.tree.client.add_directory_tag(f"{self.tree.top}/run", f"step-{step}")
                self.tags[f"step-{step}"] = self.describe_state()
        self.states.append(self.describe_state())

    def check_copy(self, copy, first_state_index, tag_names):
        """Each key has a content from the given state or a later one, at a path that it has had."""
        states, keys = self.states[first_state_index:], set()
        for path, data in copy.read_files().items():
            if path.startswith("run/"):
                key, step = decode_content(data)
                assert any(state.get(path, [None])[0] == key for state in self.states), path
                if any((key, step) in state.values() for state in states):
                    keys.add(key)
        assert len(keys) == len(self.files)
        for name in tag_names:
            for path, expected in self.tags[name].items():
                data = copy.client.pin(f"{copy.top}/run@{name}{path.removeprefix('run')}").read()
                assert decode_content(data) == expected


@pytest.mark.parametrize("seed", range(int(os.environ.get("PIECELOG_SYNC_SEED_COUNT", "1"))))
@pytest.mark.parametrize("kinds", ["store-store", "store-file", "store-s3", "file-store"])
def test_successful_run_restores_states_of_the_source(
    request, sync, client, second_cluster, second_client, directory, tmp_path, kinds, seed
):
    generator, (source_kind, target_kind) = random.Random(seed), kinds.split("-")
    source = StoreTree(client, directory) if source_kind == "store" else LocalTree(tmp_path / "a")
    target = {"store": StoreTree(second_client, directory), "file": LocalTree(tmp_path / "b")}.get(
        target_kind
    )
    target_address = target.address if target else request.getfixturevalue("s3_url")
    workload, user_files = Workload(source, seed), {}
    arguments = [source.address, target_address, "--delete"]
    sync.run(*arguments)

    def change_both_sides(delays):
        for delay in delays:
            time.sleep(delay)
            workload.change_randomly()
            if target:
                path = f"user/{len(workload.states)}"
                target.write_file(path, user_files.setdefault(path, path.encode()))
                with contextlib.suppress(OSError, piecelog.Error):
                    target.link_file(workload.get_path(0), f"{path}-link")
                    user_files[f"{path}-link"] = None

    for round_index in range(ROUND_COUNT):
        with ThreadPoolExecutor() as executor:
            changes = executor.submit(
                change_both_sides, [generator.uniform(0, 0.1) for _ in range(10)]
            )
            time.sleep(0.2)
            interrupted = sync.start(*arguments)
            time.sleep(generator.uniform(0, 0.25))
            # A paused pass would keep the lock of a directory.
            is_killed = generator.random() < 0.5 or target_kind == "file"
            interrupted.send_signal(signal.SIGKILL if is_killed else signal.SIGSTOP)
            first_state_index, tag_names = len(workload.states) - 1, list(workload.tags)
            processes = [sync.start(*arguments) for _ in range(2)]
            exit_codes = [process.wait() for process in processes]
            interrupted.send_signal(signal.SIGCONT)
            interrupted.wait()
            changes.result()
        if 0 not in exit_codes:
            sync.run(*arguments)
        restored = StoreTree(second_client, f"{directory}-{round_index}")
        if target_kind == "store":
            restored = target
        else:
            sync.run(target_address, restored.top)
        workload.check_copy(restored, first_state_index, tag_names)

    sync.run(*arguments)
    if target:
        files = target.read_files()
        assert all(data in [None, files[path]] for path, data in user_files.items())
        copied = {path: data for path, data in files.items() if path.startswith("run/")}
        assert copied == source.read_files()


@pytest.mark.parametrize("route", ["direct", "s3"], indirect=True)
def test_paused_pass_does_not_undo_a_later_one(route, client, second_client, directory):
    file = client.create(f"{directory}/grid")
    route.run()
    file.write(0, generate_data(12 * MIB))
    paused = start_slow_copy(route.sync, *route.hops[0], "--delete", rate="4MiB")
    paused.send_signal(signal.SIGSTOP)
    file.add_tag("final", file.write(0, b"final"))
    client.create(f"{directory}/product")
    route.sync.run(*route.hops[0], "--delete")
    paused.send_signal(signal.SIGCONT)
    assert paused.wait() == 0
    for hop in route.hops[1:]:
        route.sync.run(*hop)
    assert describe_store_tree(second_client, directory) == describe_store_tree(client, directory)


@pytest.mark.parametrize("is_local", [False, True])
def test_entry_that_changes_during_each_scan_is_never_omitted(
    sync, client, directory, tmp_path, is_local
):
    source = LocalTree(tmp_path / "source") if is_local else StoreTree(client, directory)
    for index in range(200):
        source.write_file(f"other/{index}", b"")
    source.write_file("result-0/state", b"data")
    arguments, stop = [source.address, f"file://{tmp_path}/backup", "--delete"], threading.Event()
    sync.run(*arguments)

    def change_until_stopped():
        for step in itertools.takewhile(lambda _: not stop.wait(0.005), itertools.count()):
            if is_local:
                source.rename_entry(f"result-{step}", f"result-{step + 1}")
            else:
                source.write_file("incomplete", b"data")
                source.rename_entry("incomplete", "result-0/state")

    with ThreadPoolExecutor() as executor:
        changes = executor.submit(change_until_stopped)
        try:
            for _ in range(10):
                sync.start(*arguments).wait()
                assert list(tmp_path.glob("backup/result-*/state"))
        finally:
            stop.set()
        changes.result()


def test_overlapping_scheduled_runs_update_a_store(sync, client, second_client, directory):
    file, data = client.create(f"{directory}/grid"), generate_data(16 * MIB)
    sync.run(directory, directory)
    file.write(0, data)
    copy = second_client.open(f"{directory}/grid")
    # The rate limit makes the update last 6 s, so each run overlaps with the next one.
    for _ in range(20):
        sync.start(directory, directory, "--max-rate", "2MiB")
        time.sleep(3)
        if copy.stat().size:
            break
    assert copy.read().data == data
