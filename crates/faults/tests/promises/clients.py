"""Recording clients. Usage: clients.py WORK_DIRECTORY SEED PROCESS_INDEX ROLE. Offsets and lengths in the record count cells."""

import os
import random
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor

import tree_clients
from mount_clients import (
    LOCKED_FILES,
    MIXED_FILES,
    run_locked_updates,
    run_mixed_file,
    run_mpi_file,
    run_numbered_reads,
    run_replacements,
    run_unlinked_files,
)
from name_clients import CONSTANT_NAMES, MUTATORS, observe_name, run_names
from quota_clients import run_quotas
from recorder import MOUNTS, PROCESS_INDEX, ROLE, SEED, client, is_running
from version_clients import (
    HOT_FILES,
    read_range,
    run_hot_files,
    run_migrated_files,
    run_probes,
    run_quiet_files,
    run_rank,
    run_trashed_files,
    run_version_log,
    run_watch,
    write_ranges,
)


def fill_files(_, cell_counts):
    for path, cell_count in cell_counts.items():
        write_ranges(client.create(path, exist_ok=True), path, [[0, cell_count]])


def create_files(rng):
    fill_files(rng, HOT_FILES | MIXED_FILES)
    for path in LOCKED_FILES:
        client.create(path)
    client.create_directory("/temporary")
    for directory in MUTATORS:
        client.create_directory(f"/names/{directory}")
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(client.create, (f"/names/large/{name}" for name in CONSTANT_NAMES)))
    client.create_directory("/unlinked")
    tree_clients.create_trees()
    client.create("/names/tree/a/leaf")
    write_ranges(client.create("/published/file"), "/published/file", [[0, 24]])


def read_file_and_tags(path):
    file = client.open(path)
    read_range(file, path)
    for tag in file.list_tags():
        read_range(file, path, selector=tag.name, held="tag")


def read_everything(rng):
    if client.list_trash("/versioned"):
        client.restore_from_trash("/versioned")
    with ThreadPoolExecutor(8) as pool:
        for directory in ("/versioned", "/mixed"):
            paths = [f"{directory}/{path}" for path in tree_clients.list_files(directory)]
            list(pool.map(read_file_and_tags, paths))
        list(pool.map(tree_clients.read_final_trees, tree_clients.TREES))
    read_range(client.open("/published/file"), "/published/file")
    for directory in MUTATORS:
        observe_name(rng, directory)


def run_thread(thread_index, function, *arguments):
    try:
        function(random.Random(f"{SEED}-{PROCESS_INDEX}-{thread_index}"), *arguments)
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        os._exit(1)


os.umask(0)
shared_tasks = (
    [(run_mixed_file, *item) for item in MIXED_FILES.items()]
    + [(run_names, directory) for directory in MUTATORS]
    + [(run_replacements,)]
    + [(tree_clients.run_selections,)]
    + [(run_unlinked_files,), (run_numbered_reads,)] * (ROLE in MOUNTS)
    + [(run_locked_updates, path) for path in LOCKED_FILES] * (ROLE in MOUNTS)
)
quiet_tasks = [(run_quiet_files,)] * 6 + [(run_version_log, path) for path in HOT_FILES]
barrier = threading.Barrier(3, lambda: setattr(barrier, "is_running", is_running()))
tasks = {
    "setup": [(create_files,)],
    "final": [(read_everything,)],
    "hot": [(run_hot_files,)] * 2,
    "minority": [(run_hot_files,)] * 3,
    "quiet": quiet_tasks + [(run_watch, path) for path in HOT_FILES],
    "previous-setup": [(fill_files, HOT_FILES)],
    "previous-hot": [(run_hot_files,)] * 2,
    "previous-quiet": quiet_tasks,
    "migrated": [(run_migrated_files,)],
    "quotas": [(run_quotas,)] * 3,
    "mpi": [(run_mpi_file,)],
    "probe": [(run_probes,)],
    "changes": [(tree_clients.run_changes, tree) for tree in tree_clients.TREES]
    + [(run_trashed_files,)] * 3,
    "tags": [
        (function, tree)
        for function in (
            tree_clients.run_tags,
            tree_clients.run_copy_reads,
            tree_clients.run_clones,
        )
        for tree in tree_clients.TREES
    ],
    "ranks": [(run_rank, rank, barrier) for rank in range(3)],
}.get(ROLE, shared_tasks)
threads = [
    threading.Thread(target=run_thread, args=(index, *task)) for index, task in enumerate(tasks)
]
for thread in threads:
    thread.start()
for thread, (function, *_) in zip(threads, tasks, strict=True):
    # A watch blocks once the writers have stopped.
    if function is not run_watch:
        thread.join()
os._exit(0)
