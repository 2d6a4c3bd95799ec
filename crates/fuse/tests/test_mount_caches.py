"""The caches of names and of data: what they save, and that they hide no completed change."""

import json
import os
import re
import signal
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_fixtures import wait_until


def count_requests(cluster):
    counts = Counter()
    for node in json.loads((cluster.config.parent / "cluster.json").read_text())["nodes"]:
        text = urllib.request.urlopen(f"http://{node['metrics_address']}/metrics").read().decode()
        for method, count in re.findall(
            r'(?m)^piecelog_requests_total\{method="(\w+)"\} (\d+)', text
        ):
            counts[method] += int(count)
    return counts


def test_repeated_read_of_a_small_file_asks_only_for_its_version(private_cluster, start_mount):
    cluster = private_cluster
    path = start_mount(cluster=cluster).path / "apps/v1/lib/module.py"
    path.parent.mkdir(parents=True)
    path.write_text("pass")

    def reads_without_other_requests():
        old_counts = count_requests(cluster)
        assert [path.read_text() for _ in range(5)] == ["pass"] * 5
        counts = count_requests(cluster) - old_counts
        methods = ["Lookup", "FillCache", "HoldFiles", "AcquirePin", "ResolveRead", "FetchParts"]
        return counts["GetFileStatus"] == 5 and not any(counts[method] for method in methods)

    # A loaded machine can let the lease lapse, or keep a file open until it needs a pin.
    wait_until(reads_without_other_requests)


def test_each_change_shows_at_once_on_another_machine(paths):
    for step in range(1, 30):
        first, second = (paths[(step + offset) % 2] for offset in (0, 1))
        name = str(step)
        assert not second.with_name(name).exists()
        first.with_name(name).write_text(name)
        assert second.with_name(name).read_text() == name
        first.with_name(name).chmod(0o600 + step)
        assert second.with_name(name).stat().st_mode & 0o777 == 0o600 + step
        first.with_name(name).replace(first)
        assert (os.listdir(second.parent), second.read_text()) == ([second.name], name)
        first.write_text(name * 2)
        assert second.read_text() == name * 2


def test_paused_mount_shows_a_change_with_its_first_answer(start_mount, client, file):
    mount = start_mount()
    path = mount.path / file.path[1:]
    wait_until(lambda: [path.stat() for _ in range(100)])
    mount.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        try:
            client.rename(file.path, f"{file.path}.moved")
            names = executor.submit(lambda: (path.exists(), os.listdir(path.parent)))
            time.sleep(0.1)
        finally:
            mount.process.send_signal(signal.SIGCONT)
        assert names.result() == (False, [f"{path.name}.moved"])


@pytest.mark.parametrize("index", [0, 1])
def test_file_that_is_removed_just_after_its_open_stays_usable(paths, index):
    for step in range(20):
        paths[0].write_text(str(step))
        assert paths[1].read_text() == str(step)
        with paths[1].open() as stream:
            paths[index].unlink()
            os.fchmod(stream.fileno(), 0o600)
            with open(f"/proc/self/fd/{stream.fileno()}") as other:
                assert other.read() == stream.read() == str(step)


def test_cached_version_is_copied_after_it_has_expired(path, file):
    file.set_retention(0, 0)
    for step in range(5):
        file.write(0, b"old %d" % step)
        assert path.read_bytes() == b"old %d" % step
        with path.open("rb") as source, path.with_name("copy").open("wb") as target:
            file.write(0, b"new")
            # A deferred pin is sent after 100 ms.
            time.sleep(0.2)
            assert os.copy_file_range(source.fileno(), target.fileno(), 100, 1) == 4
        assert path.with_name("copy").read_bytes() == b"ld %d" % step


def test_first_read_of_a_small_file_needs_no_pin(private_cluster, start_mount):
    writer, reader = (start_mount(cluster=private_cluster).path / "module.py" for _ in range(2))

    def reads_without_a_pin():
        writer.write_text(text := str(time.time()))
        old_counts = count_requests(private_cluster)
        assert reader.read_text() == text
        return not (count_requests(private_cluster) - old_counts)["AcquirePin"]

    # On a loaded machine, the fetch can take too long.
    wait_until(reads_without_a_pin)
