"""Records random operations through Python, a mount and gateways. `piecelog-faults record` runs it.

It prints an empty line once it has started, and the history when its standard input closes.
"""

import argparse
import os
import sys
import threading
import tomllib
import traceback
from collections.abc import Callable
from pathlib import Path

from actor import Actor, SharedFile, Workload
from directory_actor import DirectoryActor
from history import History, ServerClock, read_monotonic_us
from http_actor import HttpActor
from lock_actor import LockActor
from mount_actor import MountActor
from poller import poll_latest_version, write_polled_file
from publisher import run_publisher
from python_actor import PythonActor
from write_back_actor import WriteBackActor

import piecelog


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("interfaces", nargs="+", choices=["python", "mount", "http"])
    parser.add_argument("--directory", required=True, help="the Rust workload's directory")
    parser.add_argument("--clock", type=int, required=True)
    parser.add_argument("--clock-offset-us", type=int, help="added to the monotonic clock")
    parser.add_argument("--time-server", help="replaces the monotonic clock")
    parser.add_argument("--mount", type=Path, help="a symbolic link to the mount point")
    parser.add_argument("--write-back-mount", type=Path, help="the same with --write-back")
    parser.add_argument("--gateway", type=Path, action="append", help="a file with its URL")
    parser.add_argument("--mean-pause-seconds", type=float, required=True)
    parser.add_argument("--timeout-seconds", type=float, required=True)
    parser.add_argument("--lease-timeout-us", type=int, required=True)
    return parser.parse_args()


def create_files(directory: str) -> list[SharedFile]:
    """The small and the large files are those of the Rust workload.

    Some have only numbered writes, for which the checks of retention and conflicts are stricter.
    """
    writers = ("python", "mount")
    files = [
        SharedFile(f"{directory}/file-{index}", 1, 32 << 10, 8 << 10, writers[: 1 + (index < 3)])
        for index in range(5)
    ]
    files.append(SharedFile(f"{directory}/large/file-0", 0.15, 2 << 20, 3 << 19, writers))
    files += [
        SharedFile(f"{directory}/{kind}", 0.3, 8 << 10, 256, lock_kind=kind)
        for kind in ("fcntl", "flock")
    ]
    with piecelog.connect() as client:
        for file in files:
            client.create(file.path, exist_ok=True)
    return files


def create_actors(interface: str, workload: Workload, arguments: argparse.Namespace) -> list[Actor]:
    if interface == "python":
        return [PythonActor(workload, arguments.timeout_seconds) for _ in range(3)]
    if interface == "mount":
        classes = [MountActor] * 4 + [LockActor] * 2
        settings = workload, arguments.mount, arguments.lease_timeout_us
        other_actor = PythonActor(workload, arguments.timeout_seconds)
        actors: list[Actor] = [create(*settings) for create in classes]
        actors.append(DirectoryActor(*settings, other_actor))
        settings = workload, arguments.write_back_mount, arguments.lease_timeout_us
        return [
            *actors,
            WriteBackActor(*settings, PythonActor(workload, arguments.timeout_seconds)),
        ]
    return [
        create_http_actor(workload, arguments.gateway, arguments.timeout_seconds) for _ in range(3)
    ]


def create_http_actor(
    workload: Workload, url_paths: list[Path], timeout_seconds: float
) -> HttpActor:
    config = tomllib.loads(Path(os.environ["PIECELOG_CONFIG"]).read_text())
    return HttpActor(workload, url_paths, config["token"], PythonActor(workload, timeout_seconds))


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def start_pollers(workload: Workload, arguments: argparse.Namespace) -> None:
    file = SharedFile(f"{workload.directory}/polled", 0, max_offset=100, max_write_bytes=100)
    with piecelog.connect() as client:
        client.create(file.path, exist_ok=True)
    start_thread(write_polled_file, PythonActor(workload, arguments.timeout_seconds), file)
    for url_path in arguments.gateway:
        actor = create_http_actor(workload, [url_path], arguments.timeout_seconds)
        start_thread(poll_latest_version, actor, file)


def exit_after_exception(details: threading.ExceptHookArgs) -> None:
    traceback.print_exception(details.exc_value)
    os._exit(1)


def main() -> None:
    arguments = parse_arguments()
    if arguments.time_server:
        history = History(arguments.clock, ServerClock(arguments.time_server).read_time_us)
    else:
        history = History(arguments.clock, lambda: read_monotonic_us() + arguments.clock_offset_us)
    files = create_files(arguments.directory)
    workload = Workload(history, arguments.directory, files, arguments.mean_pause_seconds)
    threading.excepthook = exit_after_exception
    for interface in arguments.interfaces:
        actors = create_actors(interface, workload, arguments)
        if interface == "http":
            start_pollers(workload, arguments)
        else:
            start_thread(run_publisher, actors[0])
        for actor in actors:
            start_thread(actor.run_actions)
    print(flush=True)
    sys.stdin.read()
    history.write_entries(sys.stdout)
    # Actors may still be inside calls.
    os._exit(0)


main()
