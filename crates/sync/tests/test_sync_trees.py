"""Trees arrive whole in a second cluster, directly and through both kinds of archive."""

import contextlib
import os
import random

import pytest
from cluster_fixtures import Cluster, is_expired, wait_until
from sync_support import (
    MIB,
    change_randomly,
    describe_local_tree,
    describe_store_tree,
    generate_data,
)

import piecelog

pytestmark = pytest.mark.xdist_group("sync-trees")


def create_cycle(client, directory):
    grid = client.create(f"{directory}/output/grid.nc")
    for step in range(3):
        grid.write(step * 3 * MIB + 17, generate_data(5 * MIB))
        grid.add_tag(f"step-{step}", ttl=3600 if step == 1 else None)
    grid.append(b"untagged")
    client.create(f"{directory}/empty").add_tag("zero")
    client.create(f"{directory}/odd name@1 \n%é").write(0, b"text")
    client.create_directory(f"{directory}/a/b/c")
    client.create_hard_link(f"{directory}/output/grid.nc", f"{directory}/a/grid")
    client.create_symbolic_link("output/grid.nc", f"{directory}/latest")
    client.create_symbolic_link("/nonexistent", f"{directory}/dangling")
    return grid


def test_tree_arrives_with_tags_and_links(route, client, second_client, directory):
    create_cycle(client, directory)
    for report in route.run():
        assert report["verified_bytes"] == report["written_bytes"] > 0
    assert describe_store_tree(second_client, directory) == describe_store_tree(client, directory)
    ttls = [tag.ttl for tag in second_client.open(f"{directory}/a/grid").list_tags()]
    assert ttls == [None, pytest.approx(3400, abs=201), None]
    for report in route.run():
        assert (report["read_bytes"], report["version_count"], report["tag_count"]) == (0, 0, 0)


@pytest.mark.parametrize("route", ["file", "s3"], indirect=True)
def test_archive_restores_a_lost_cluster_into_an_empty_one(route, sync, tmp_path):
    archive = route.addresses[1]
    for name in ["lost", "empty"]:
        cluster = Cluster(tmp_path / name)
        sync.configs = {"--config": cluster.config}
        try:
            with piecelog.connect(cluster.config) as client:
                if name == "lost":
                    create_cycle(client, "/cycle")
                    expected = describe_store_tree(client, "/")
                    sync.run("/", archive)
                else:
                    sync.run(archive, "/")
                    assert describe_store_tree(client, "/") == expected
        finally:
            cluster.stop()


def test_only_changed_ranges_are_copied(route, client, second_client, directory):
    file = client.create(f"{directory}/grid")
    file.write(0, generate_data(24 * MIB))
    file.add_tag("step-0")
    route.run()
    # More steps than a block of an archive has layers.
    for step in range(1, 11):
        file.writev([(offset * MIB + 8192 * step, generate_data(100)) for offset in [0, 9, 23]])
        file.add_tag(f"step-{step}")
        if step == 1:
            # A local target writes the archive and the file.
            assert all(report["read_bytes"] <= 2 * 3 * 4096 for report in route.run())
    route.run()
    assert describe_store_tree(second_client, directory) == describe_store_tree(client, directory)
    expected = [(offset * MIB + 8192, 4096) for offset in [0, 9, 23]]
    assert second_client.open(f"{directory}/grid").diff("step-0", "step-1") == expected


def test_expired_base_is_compared(route, client, second_client, directory):
    file = client.create(f"{directory}/grid")
    file.set_retention(window=0, history_bytes=0)
    base_version = file.write(0, generate_data(9 * MIB))
    route.run()
    file.writev([(5 * MIB, b"changed"), (8192, bytes(4096))])
    wait_until(lambda: is_expired(file, base_version))
    assert [report["written_bytes"] for report in route.run()] == [8192] * len(route.hops)
    assert describe_store_tree(second_client, directory) == describe_store_tree(client, directory)


def test_holes_are_neither_read_nor_written(route, client, second_client, directory):
    file = client.create(f"{directory}/sparse")
    file.writev([(0, b"start"), (100 << 30, b"middle"), (MIB, bytes(MIB))])
    file.truncate(200 << 30)
    for size in [200 << 30, 300 << 30]:
        file.truncate(size)
        for report in route.run():
            assert report["read_bytes"] < 2 * MIB and report["written_bytes"] <= 8192
        copy = second_client.open(f"{directory}/sparse")
        assert (copy.stat().size, copy.read(100 << 30, 8).data) == (size, b"middle\0\0")


def test_renames_copy_no_data(route, client, second_client, directory):
    create_cycle(client, directory)
    client.create(f"{directory}/other").write(0, generate_data(MIB))
    route.run()
    renames = [("output", "moved"), ("other", "x"), ("empty", "other"), ("x", "empty")]
    for source, target in renames:
        client.rename(f"{directory}/{source}", f"{directory}/{target}")
    assert all(report["read_bytes"] == 0 for report in route.run())
    assert describe_store_tree(second_client, directory) == describe_store_tree(client, directory)


def test_late_tag_of_an_old_version_keeps_the_order(route, client, second_client, directory):
    file = client.create(f"{directory}/grid")
    versions = [file.write(0, generate_data(MIB)) for _ in range(4)]
    for index in [2, 0, 1]:
        file.add_tag(f"step-{index}", versions[index])
        route.run()
        expected = describe_store_tree(client, directory)
        assert describe_store_tree(second_client, directory) == expected


def test_attributes_survive_a_round_trip(route, sync, cluster, second_cluster, directory, tmp_path):
    original, restored = tmp_path / "original", tmp_path / "restored"
    (original / "shared").mkdir(parents=True)
    (original / "shared/data").write_bytes(generate_data(100_000))
    (original / "link").symlink_to("shared/data")
    (original / "alias").hardlink_to(original / "shared/data")
    os.mkfifo(original / "fifo")
    for mode, value in [(0o640, b"\0\xff"), (0o600, b"")]:
        for name, name_mode in [("shared", 0o2110 | mode), ("alias", mode), ("fifo", mode)]:
            if os.geteuid() == 0:
                os.chown(original / name, 1000 + mode, 2000)
            (original / name).chmod(name_mode)
            os.utime(original / name, ns=(0, 1_500_000_000_123_456_789 + mode))
        os.setxattr(original / "alias", "user.model", value)
        os.setxattr(original / "shared", "user.cycle", value)
        sync.run(f"file://{original}", directory, "--target-config", cluster.config)
        route.run()
        sync.run(directory, f"file://{restored}", "--source-config", second_cluster.config)
        assert describe_local_tree(restored) == describe_local_tree(original)


@pytest.mark.parametrize("seed", range(int(os.environ.get("PIECELOG_SYNC_SEED_COUNT", "1"))))
def test_random_changes_are_mirrored(route, client, second_client, directory, seed):
    generator = random.Random(seed)
    client.create_directory(directory)
    for _ in range(10):
        for _ in range(generator.randint(1, 15)):
            with contextlib.suppress(piecelog.Error):
                change_randomly(generator, client, directory)
        route.run("--delete", "--checkpoint-size", "1")
        expected = describe_store_tree(client, directory)
        assert describe_store_tree(second_client, directory) == expected
