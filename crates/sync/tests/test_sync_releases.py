"""The archives and markers of an earlier release restore whole, and later passes continue them."""

import json
import re
import shutil
import tarfile
from pathlib import Path

import pytest
from cluster_fixtures import Cluster, choose_loopback_address, is_expired, wait_until
from sync_support import BUCKET, describe_store_tree, form_cluster_again, list_paths

import piecelog

pytestmark = pytest.mark.xdist_group("sync-releases")

TREE_NAMES = ["run", "imported"]


@pytest.fixture
def release_cluster(sync, s3_server, s3_url, tmp_path):
    """Starts the cluster of `scripts/create_sync_fixture.py`, and uploads its archives."""
    with tarfile.open(Path(__file__).parent / "releases/fac6fc10.tar.xz") as archive:
        archive.extractall(tmp_path, filter="tar")
    directory, host = tmp_path / "cluster", choose_loopback_address()
    for path in [directory / "cluster.json", *directory.rglob("*.toml")]:
        text = re.sub(r'"/[^"]*/cluster/', f'"{directory}/', path.read_text())
        path.write_text(re.sub(r'"127\.[0-9.]+:', f'"{host}:', text))
    for path in directory.glob("data/*/addresses"):
        path.unlink()
    for path in filter(Path.is_file, (tmp_path / "s3").rglob("*")):
        key = f"{s3_url.split('/', 3)[3]}/{path.relative_to(tmp_path / 's3')}"
        s3_server.send_request("PUT", f"{BUCKET}/{key}", path.read_bytes())
    cluster = Cluster(directory)
    sync.configs = {"--config": cluster.config}
    yield cluster
    cluster.stop()


def describe_tree(client, path):
    tags = client.list_directory_tags(f"{path}/member") if path.endswith("run") else []
    tagged = {tag.name: client.pin(f"{path}/member@{tag.name}/grid").read() for tag in tags}
    return describe_store_tree(client, path), tagged


def test_copies_are_restored_and_continued(sync, release_cluster, s3_url, tmp_path):
    # The journal of the directory names the inodes that it had before it was extracted.
    targets = {"/copy": [], s3_url: [], f"file://{tmp_path}/directory": ["--overwrite"]}
    with piecelog.connect(release_cluster.config) as client:

        def assert_restored(step):
            for index, target in enumerate(targets):
                for name in TREE_NAMES:
                    sync.run(f"{target}/{name}", path := f"/restored-{step}-{index}/{name}")
                    assert describe_tree(client, path) == describe_tree(client, f"/{name}")

        assert client.pin("/run/member@step-0/grid").read() == b"member/grid 0;" * 20_000
        assert client.pin("/imported/first@final").read() == b"first" * 20_000
        assert_restored(0)
        for path in ["/run/grid", "/run/member/grid", "/imported/second"]:
            client.open(path).write(0, b"next")
        client.add_directory_tag("/run/member", "step-2")
        for target, options in targets.items():
            for name in TREE_NAMES:
                report = sync.run(f"/{name}", f"{target}/{name}", *options)
                assert options or 0 < report["written_bytes"] <= 8192
        assert_restored(1)


def test_tags_keep_their_paths_after_the_copied_versions_expire(sync, release_cluster, s3_url):
    with piecelog.connect(release_cluster.config) as client:
        files = [client.open(f"/imported/{name}") for name in ["first", "second"]]
        for file in files:
            for tag in file.list_tags():
                file.remove_tag(tag.name)
            file.set_retention(1, 0)
        versions = {file.path: file.write(0, b"next") - 1 for file in files}
        wait_until(lambda: all(is_expired(file, versions[file.path]) for file in files))
        sync.run("/imported", f"{s3_url}/imported")
        sync.run(f"{s3_url}/imported", "/restored")
        assert client.pin("/restored/first@final").read() == b"first" * 20_000
        assert client.pin("/restored/first").read(0, 4) == b"next"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no file proves the formation")
def test_directory_tags_keep_their_paths_after_all_files_are_removed(sync, release_cluster, s3_url):
    with piecelog.connect(release_cluster.config) as client:
        for tag in client.list_directory_tags("/run/member"):
            client.remove_directory_tag("/run/member", tag.name)
        for path, kind in list_paths(client, "/run").items():
            if kind == "file":
                client.remove(f"/run/{path}")
        sync.run("/run", f"{s3_url}/run")
        sync.run(f"{s3_url}/run", "/restored")
        assert "step-0" in [tag.name for tag in client.list_directory_tags("/restored/member")]


def test_copy_of_an_earlier_formation_is_not_continued(sync, release_cluster, s3_url, tmp_path):
    form_cluster_again(release_cluster)
    with piecelog.connect(release_cluster.config) as client:
        # These files repeat the inode IDs and the versions of those in the archives.
        for index in range(32):
            file = client.create(f"/run/{index}")
            for _ in range(3):
                file.write(0, bytes([index]) * 300_000)
        for index, target in enumerate([f"{s3_url}/run", f"file://{tmp_path}/directory/run"]):
            sync.assert_failure("earlier formation", "/run", target)
            sync.run("/run", target, "--overwrite")
            sync.run(target, f"/restored-{index}")
            restored = describe_store_tree(client, f"/restored-{index}")
            assert restored.items() >= describe_store_tree(client, "/run").items()


def test_journal_without_placements_is_continued(sync, tmp_path):
    source, target = tmp_path / "source", tmp_path / "target"
    source.mkdir()
    (source / "old").write_text("data")
    sync.run(f"file://{source}", f"file://{target}")
    journal = target / ".piecelog-sync/journal"
    records = [json.loads(line) for line in journal.read_text().splitlines()]
    names = ["inode", "source", "origin", "version", "stamps"]
    lines = [json.dumps({name: record[name] for name in names}) for record in records]
    journal.write_text("".join(f"{line}\n" for line in lines))
    shutil.move(source / "old", source / "new")
    sync.run(f"file://{source}", f"file://{target}")
    assert sorted(path.name for path in target.iterdir()) == [".piecelog-sync", "new"]
