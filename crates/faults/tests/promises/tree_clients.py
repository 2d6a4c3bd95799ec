"""Recording clients for directory tags and for the targets of sync. All calls are recorded under the path of the source."""

import contextlib
import errno
import functools
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

from cells import CELL_SIZE, decode_cells, encode_cells
from recorder import MOUNTS, ROLE, WORK_DIRECTORY, call_ids, client, is_running, record_call

import piecelog

TREES = ("/trees/direct", "/trees/archived")
DIRECTORIES = ("x", "y", "z")
RETAINED_TAG_COUNT = 8


def get_copy_path(tree):
    return tree.replace("/trees", "/copies")


def list_files(directory):
    paths = []
    for entry in client.list(directory):
        if entry.is_directory:
            paths += [f"{entry.name}/{path}" for path in list_files(f"{directory}/{entry.name}")]
        else:
            paths.append(entry.name)
    return paths


def read_file(path):
    with client.pin(path) as snapshot:
        return decode_cells(snapshot.read())


def read_files(directory):
    return {"files": {path: read_file(f"{directory}/{path}") for path in list_files(directory)}}


def read_local_files(directory_descriptor):
    files = {}
    for entry in os.scandir(directory_descriptor):
        descriptor = os.open(entry.name, os.O_RDONLY, dir_fd=directory_descriptor)
        try:
            if entry.is_dir():
                children = read_local_files(descriptor)
                files |= {f"{entry.name}/{path}": runs for path, runs in children.items()}
            else:
                files[entry.name] = decode_cells(os.pread(descriptor, 1000 * CELL_SIZE, 0))
        finally:
            os.close(descriptor)
    return files


def read_tag(tree, name, is_copy=False):
    directory = get_copy_path(tree) if is_copy else tree
    return record_call(
        "read-tree",
        tree,
        lambda _: read_files(client.open_tree(directory, name).path),
        name=name,
        is_copy=is_copy,
    )


def read_former_tag(tree, name, mount):
    """The response has the error that the removed tag gives, unless that is the EIO of a mount."""

    def get_error(_):
        path = f"{tree}@{name}/a"
        try:
            os.stat(f"{WORK_DIRECTORY}/{mount}{path}") if mount else client.stat(path)
        except piecelog.Error as error:
            return {"result": type(error).__name__}
        except OSError as error:
            return {"error" if error.errno == errno.EIO else "result": errno.errorcode[error.errno]}
        return {"result": None}

    record_call("read-former-tag", tree, get_error, name=name, mount=mount)


def add_tag(tree, name):
    record_call("tag", tree, lambda _: client.add_directory_tag(tree, name) and None, name=name)
    read_tag(tree, name)


def create_trees():
    for tree in TREES:
        for directory in DIRECTORIES[:2]:
            client.create_directory(f"{tree}/{directory}")
        add_tag(tree, "step-0000")


def run_changes(rng, tree):
    """Changes the tree in one thread, so the checker knows each of its states."""
    directories, files = list(DIRECTORIES[:2]), {}

    def record_change(kind, function, **arguments):
        response = record_call(kind, tree, lambda call_id: function(call_id) and None, **arguments)
        assert "error" not in response, response

    def change_tree():
        choice, name = rng.random(), rng.choice(sorted(files) or [None])
        other = rng.choice(["", *(f"{directory}/" for directory in directories)]) + rng.choice(
            "abc"
        )
        if not name or choice < 0.15:
            if other not in files:
                record_change(
                    "create",
                    lambda _: files.update({other: client.create(f"{tree}/{other}")}),
                    name=other,
                )
        elif choice < 0.7:
            offset, length = rng.randrange(40), rng.choice([1, 3, 9, 30])
            record_change(
                "write",
                lambda call_id: files[name].write(
                    offset * CELL_SIZE, encode_cells(call_id, length)
                ),
                name=name,
                ranges=[[offset, length]],
            )
        elif choice < 0.73:
            record_change(
                "tag-file", lambda call_id: files[name].add_tag(f"tag-{call_id}"), name=name
            )
        elif choice < 0.78:
            record_change("remove", lambda _: client.remove(f"{tree}/{name}"), name=name)
            del files[name]
        elif name != other:
            if choice > 0.95:
                other = next(iter(set(DIRECTORIES) - set(directories)))
                name = directories.pop(rng.randrange(2))
                directories.append(other)
            record_change(
                "rename",
                lambda _: client.rename(f"{tree}/{name}", f"{tree}/{other}", replace=True),
                name=name,
                target=other,
            )
            for path in [path for path in files if path.startswith(name)]:
                files[other + path.removeprefix(name)] = files.pop(path)

    while is_running():
        change_tree()
        # Sync can complete a scan only between renames.
        time.sleep(rng.expovariate(100) if rng.random() < 0.95 else rng.uniform(0.5, 2))


def run_tags(rng, tree):
    names = ["step-0000"]
    for step in itertools.count(1):
        if not is_running():
            return
        names.append(f"step-{step:04}")
        add_tag(tree, names[-1])
        if len(names) > RETAINED_TAG_COUNT:
            read_tag(tree, name := names.pop(0))
            record_call(
                "untag",
                tree,
                lambda _: client.remove_directory_tag(tree, name) and None,
                name=name,
            )
            read_former_tag(tree, name, rng.choice([None, *MOUNTS]))
        time.sleep(rng.uniform(0, 2))


def run_clones(rng, tree):
    """Clones a tag while another thread waits for the target, and then changes and restores the clone."""

    def clone_tree(source, target):
        with ThreadPoolExecutor() as pool:
            clone = pool.submit(source.clone, target)
            while not clone.done():
                try:
                    client.list(target)
                    break
                except piecelog.NotFoundError:
                    time.sleep(0.002)
            else:
                clone.result()
            response = read_files(target)
            clone.result()
            return response

    def restore_tree(call_id, target):
        client.add_directory_tag(target, "initial")
        for path in list_files(target):
            choice = rng.random()
            if choice < 0.4:
                client.open(f"{target}/{path}").append(encode_cells(call_id, 2))
            elif choice < 0.6:
                client.remove(f"{target}/{path}")
            elif choice < 0.8:
                client.rename(f"{target}/{path}", f"{target}/{rng.choice('abd')}", replace=True)
        client.create(f"{target}/new/file")
        client.open_tree(target, "initial").restore()
        client.remove_directory_tag(target, "initial")
        return read_files(target)

    def copy_tree(source, target):
        record_copy = functools.partial(
            record_call, "read-tree", tree, name=source.name, is_copy=False
        )
        if "error" not in record_copy(lambda _: clone_tree(source, target), method="clone"):
            record_copy(lambda call_id: restore_tree(call_id, target), method="restore")
            client.remove_tree(target)

    while is_running():
        copy_tree(client.open_tree(tree, "step-*"), f"/temporary/{next(call_ids)}")
        time.sleep(rng.uniform(0, 2))


def run_selections(rng):
    """Reads all files of one selection of `step-*`, through a `Tree` or through a directory of the mount."""

    def read_selection(tree):
        if ROLE not in MOUNTS:
            return read_files(client.open_tree(tree, "step-*").path)
        descriptor = os.open(f"{WORK_DIRECTORY}/{ROLE}{tree}@step-*", os.O_RDONLY)
        try:
            time.sleep(rng.choice([0, 1.5]))
            return {"files": read_local_files(descriptor)}
        finally:
            os.close(descriptor)

    while is_running():
        tree = rng.choice(TREES)
        record_call("read-tree", tree, lambda _: read_selection(tree), name=None)  # noqa: B023
        time.sleep(rng.uniform(0, 1))


def read_copied_file(tree, path, tag_count=None):
    """Sync may remove the path at any time, and a file that it replaces may lack the tag."""
    with contextlib.suppress(piecelog.NotFoundError, piecelog.VersionNotFoundError):
        names = [tag.name for tag in client.open(path).list_tags()][:tag_count]
        for name in [None, *names]:
            runs = read_file(f"{path}@{name}" if name else path)
            record_call("read-copy", tree, lambda _: {"runs": runs}, name=name, source=path)  # noqa: B023


def run_copy_reads(rng, tree):
    """Reads each tag at the target of sync as soon as it appears."""
    copy, known_names = get_copy_path(tree), set()
    while is_running():
        time.sleep(0.1)
        with contextlib.suppress(piecelog.NotFoundError):
            names = {tag.name for tag in client.list_directory_tags(copy)}
            for name in sorted(names - known_names, reverse=True):
                read_tag(tree, name, is_copy=True)
            known_names = names
            if paths := list_files(copy):
                read_copied_file(tree, f"{copy}/{rng.choice(paths)}", 2)


def read_final_trees(tree):
    for is_copy, directory in enumerate([tree, get_copy_path(tree)]):

        def read_state(_, directory=directory):
            response = read_files(directory)
            return response | {
                "tags": sorted(tag.name for tag in client.list_directory_tags(directory)),
                "file_tags": {
                    path: sorted(tag.name for tag in client.open(f"{directory}/{path}").list_tags())
                    for path in response["files"]
                },
            }

        state = record_call("read-final", tree, read_state, is_copy=bool(is_copy))
        for name in state["tags"]:
            read_tag(tree, name, bool(is_copy))
        for path in state["files"] if is_copy else []:
            read_copied_file(tree, f"{directory}/{path}")
