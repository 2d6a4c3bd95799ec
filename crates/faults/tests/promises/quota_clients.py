"""Recording clients that append to the files of a directory until its quota refuses them."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from cells import CELL_SIZE
from recorder import MOUNTS, WORK_DIRECTORY, client, is_running, record_call

import piecelog


def append_until_refused(path, length):
    """Returns the number of acknowledged cells."""
    file, cell_count = client.open(path), 0
    with contextlib.suppress(piecelog.QuotaExceededError):
        while True:
            file.append(b"q" * length * CELL_SIZE)
            cell_count += length
    return cell_count


def append_through_mount(path, length):
    """Only the limit is checked for this file, so any error ends its appends."""
    with contextlib.suppress(OSError), open(path, "ab", buffering=0) as stream:
        while True:
            stream.write(b"q" * length * CELL_SIZE)


def fill_quota(directory, limit, lengths, mount):
    client.create_directory(directory)
    client.set_quota(directory, max_bytes=limit * CELL_SIZE)
    paths = [client.create(f"{directory}/{index}").path for index in range(len(lengths) + 1)]
    with ThreadPoolExecutor() as pool:
        if mount:
            pool.submit(append_through_mount, f"{WORK_DIRECTORY}/{mount}{paths[-1]}", 3)
        acknowledged_sizes = list(pool.map(append_until_refused, paths, lengths))
    sizes = [client.stat(path).size / CELL_SIZE for path in paths]
    client.remove_quota(directory)
    client.remove_tree(directory)
    return {"acknowledged_sizes": acknowledged_sizes, "sizes": sizes}


def run_quotas(rng):
    while is_running():
        arguments = {
            "limit": rng.randint(50, 400),
            "lengths": [rng.choice([1, 3, 9, 30]) for _ in range(3)],
            "mount": rng.choice([None, None, *MOUNTS]),
        }
        record_call(
            "fill-quota",
            "/quotas",
            lambda call_id: fill_quota(f"/quotas/{call_id}", **arguments),  # noqa: B023
            **arguments,
        )
        time.sleep(rng.uniform(0, 2))
