"""Recording clients that change and observe the names of small directories."""

import errno
import fcntl
import os
import stat
import time

from recorder import MOUNTS, ROLE, WORK_DIRECTORY, call_ids, client, is_running, record_call

MUTATORS = {
    "plain": ["plain"],
    "writeback": ["writeback"],
    "python": ["python"],
    "serial": ["plain", "writeback", "python"],
    "racing": ["plain", "writeback", "python"],
    "tree": ["python", "plain"],
    "large": ["plain", "writeback", "python"],
}
NAMES = "abcd"
# These constant entries of /names/large make a mount fill its name cache in parts.
CONSTANT_NAMES = {f"{name}{index:02}" for name in "0" + NAMES for index in range(30)}


def observe_name(rng, directory):
    path, name, choice = f"/names/{directory}", rng.choice(NAMES), rng.random()
    local_path = f"{WORK_DIRECTORY}/{ROLE}{path}"

    def read_entry(_):
        status = os.lstat(f"{local_path}/{name}")
        if stat.S_ISLNK(status.st_mode):
            return {"entry": "link"}
        return {
            "entry": "file",
            "inode": status.st_ino,
            "mode": stat.S_IMODE(status.st_mode),
            "link_count": status.st_nlink,
        }

    def list_names(_):
        entries = list(os.scandir(local_path) if ROLE in MOUNTS else client.list(path))
        names = [entry.name for entry in entries]
        if ROLE in MOUNTS and directory not in ("large", "tree"):
            inodes = {
                entry.name: None if entry.is_symlink() else entry.inode() for entry in entries
            }
            return {"names": sorted(names), "inodes": inodes}
        if directory != "large":
            return {"names": sorted(names)}
        # A constant name that is absent or repeated becomes part of the result, which then matches no state.
        return {
            "names": sorted(
                name
                for name in CONSTANT_NAMES | set(names)
                for _ in range(abs(names.count(name) - (name in CONSTANT_NAMES)))
            )
        }

    if ROLE not in MOUNTS or choice < (0.01 if directory == "large" else 0.15):
        record_call("list", path, list_names)
    elif directory == "large" and choice > 0.6:
        name = rng.choice(sorted(CONSTANT_NAMES))
        record_call("lstat-constant", path, read_entry, name=name)
    elif directory == "tree":
        record_call(
            "traverse", path, lambda _: os.lstat(f"{local_path}/{name}/leaf") and None, name=name
        )
    elif choice < 0.3:
        record_call(
            "readlink", path, lambda _: {"target": os.readlink(f"{local_path}/{name}")}, name=name
        )
    else:
        record_call("lstat", path, read_entry, name=name)


def change_name(rng, directory):
    path, (name, target), mode = (
        f"/names/{directory}",
        rng.sample(NAMES, 2),
        0o600 | rng.randrange(0o200),
    )
    is_mount = ROLE in MOUNTS
    base = f"{WORK_DIRECTORY}/{ROLE}{path}" if is_mount else path
    source_path, target_path, link_target = (
        f"{base}/{name}",
        f"{base}/{target}",
        f"target-{next(call_ids)}",
    )

    def create_file(_):
        descriptor = os.open(source_path, os.O_CREAT | os.O_EXCL | os.O_WRONLY, mode)
        try:
            return {"inode": os.fstat(descriptor).st_ino}
        except OSError as error:
            return {"error": "Fstat" + errno.errorcode[error.errno]}
        finally:
            os.close(descriptor)

    # Linux resolves the path of link and chmod in a separate request, so they run only where changes are serialized.
    kinds = (
        ["rename"]
        if directory == "tree"
        else ["rename", "unlink", "symlink"]
        + ["create", "create"] * is_mount
        + (["link"] + ["chmod"] * is_mount) * (directory != "racing")
    )
    functions = {
        "rename": lambda _: (
            os.rename(source_path, target_path)
            if is_mount
            else client.rename(source_path, target_path, replace=True)
        ),
        "unlink": lambda _: (os.unlink if is_mount else client.remove)(source_path),
        "symlink": lambda _: (os.symlink if is_mount else client.create_symbolic_link)(
            link_target, source_path
        ),
        "link": lambda _: (
            os.link(source_path, target_path, follow_symlinks=False)
            if is_mount
            else client.create_hard_link(source_path, target_path)
        ),
        "chmod": lambda _: os.chmod(source_path, mode),
        "create": create_file,
    }
    kind = rng.choice(kinds)
    record_call(
        kind,
        path,
        functions[kind],
        name=name,
        target=link_target if kind == "symlink" else target,
        mode=mode,
    )


def run_names(rng, directory):
    lock = open(f"{WORK_DIRECTORY}/{directory}.lock", "w")  # noqa: SIM115
    while is_running():
        time.sleep(rng.expovariate(25 if ROLE in MOUNTS else 10))
        # Intervals without changes let the mounts fill their caches.
        change_share = 0.4 if time.monotonic() % 5 < 2.5 else 0.03
        if ROLE not in MUTATORS[directory] or rng.random() > change_share:
            observe_name(rng, directory)
        elif directory in ("serial", "large"):
            fcntl.flock(lock, fcntl.LOCK_EX)
            change_name(rng, directory)
            fcntl.flock(lock, fcntl.LOCK_UN)
        else:
            change_name(rng, directory)
