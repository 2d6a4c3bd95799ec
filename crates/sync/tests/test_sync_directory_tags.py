"""Directory tags arrive in their order, each with exactly its tree."""

import contextlib
import json
import os
import random
import subprocess

import pytest
from sync_support import MIB, change_randomly, describe_store_tree, generate_data, hash_data

import piecelog

pytestmark = pytest.mark.xdist_group("sync-directory-tags")


def list_tag_names(cluster, directory):
    return [
        tag["name"] for tag in json.loads(cluster.run_command("tag", "ls", directory, "--json"))
    ]


def describe_tagged_tree(cluster, client, path):
    description = {}
    for entry in json.loads(cluster.run_command("ls", path, "--json")):
        name, entry_path = entry["name"], f"{path}/{entry['name']}"
        if entry["kind"] == "directory":
            description[name] = describe_tagged_tree(cluster, client, entry_path)
        else:
            description[name] = entry.get("link_target") or hash_data(client.pin(entry_path).read())
    return description


@pytest.fixture
def assert_equal_trees(cluster, client, second_cluster, second_client, directory):
    """Compares the live trees, and the tags of the directories at some relative paths."""

    def describe(cluster, client, paths):
        tags = [f"{path}@{name}" for path in paths for name in list_tag_names(cluster, path)]
        trees = [(tag, describe_tagged_tree(cluster, client, tag)) for tag in tags]
        return trees, describe_store_tree(client, directory)

    def compare(*relative_paths):
        paths = [directory + path for path in relative_paths]
        assert describe(second_cluster, second_client, paths) == describe(cluster, client, paths)

    return compare


def test_tags_keep_removed_and_renamed_files(route, cluster, client, directory, assert_equal_trees):
    grid = client.create(f"{directory}/output/grid")
    grid.write(0, generate_data(6 * MIB))
    for step in range(4):
        grid.add_tag(f"file-{step}", grid.write(step * MIB, b"step"))
        client.create(f"{directory}/restart-{step}").write(0, generate_data(1000))
        cluster.run_command("tag", "add", directory, f"step-{step}", "--ttl", "1h")
        client.remove(f"{directory}/restart-{step}")
        if step == 1:
            client.rename(f"{directory}/output", f"{directory}/renamed")
            route.run()
    grid.write(0, b"untagged")
    assert all(report["written_bytes"] < MIB for report in route.run())
    assert_equal_trees("")
    assert all(report["read_bytes"] == report["tag_count"] == 0 for report in route.run())


def test_tag_keeps_a_file_that_was_copied_then_changed_and_removed(
    route, client, directory, assert_equal_trees
):
    file = client.create(f"{directory}/grid")
    file.write(0, generate_data(MIB))
    route.run()
    file.write(0, b"tagged")
    client.add_directory_tag(directory, "step-0")
    client.remove(file.path)
    route.run("--delete")
    assert_equal_trees("")


def test_renamed_directory_keeps_its_tags(route, cluster, client, directory, assert_equal_trees):
    file = client.create(f"{directory}/running/grid")
    for step in range(2):
        file.write(0, generate_data(MIB))
        cluster.run_command("tag", "add", f"{directory}/running", f"step-{step}")
    route.run()
    client.rename(f"{directory}/running", f"{directory}/done/cycle")
    assert all(report["read_bytes"] == 0 for report in route.run())
    assert_equal_trees("/done/cycle")


def test_nested_tags_survive_a_rename(route, cluster, client, directory, assert_equal_trees):
    file = client.create(f"{directory}/old/grid")
    for step in range(2):
        file.write(0, generate_data(100))
        cluster.run_command("tag", "add", f"{directory}/old", f"inner-{step}")
        cluster.run_command("tag", "add", directory, f"outer-{step}")
    client.rename(f"{directory}/old", f"{directory}/new")
    route.run()
    assert_equal_trees("", "/new")


def test_moved_and_removed_tags(route, cluster, second_cluster, client, directory):
    file = client.create(f"{directory}/cycle/grid")
    for name in ["latest", "first", "latest"]:
        file.append(name.encode())
        cluster.run_command("tag", "add", f"{directory}/cycle", name, "--replace")
        route.run()
    cluster.run_command("tag", "rm", f"{directory}/cycle", "first")
    route.run()
    assert list_tag_names(second_cluster, f"{directory}/cycle") == ["first", "latest"]
    route.run("--delete")
    assert list_tag_names(second_cluster, f"{directory}/cycle") == ["latest"]
    assert second_cluster.run_command("read", f"{directory}/cycle@*/grid") == "latestfirstlatest"


def test_foreign_entry_keeps_a_tag_from_the_target(
    sync, cluster, second_cluster, client, second_client, directory, assert_equal_trees
):
    client.create(f"{directory}/grid")
    cluster.run_command("tag", "add", directory, "step-0")
    second_client.create(f"{directory}/foreign")
    sync.assert_failure('"foreign", which the tag lacks', directory, directory, "--delete")
    assert list_tag_names(second_cluster, directory) == []
    second_client.remove(f"{directory}/foreign")
    sync.run(directory, directory)
    assert_equal_trees("")


def test_killed_passes_publish_only_whole_tags(
    sync, cluster, second_cluster, client, second_client, directory, assert_equal_trees
):
    files = [client.create(f"{directory}/tile-{index}") for index in range(8)]
    second_client.create_directory(directory)
    for step in range(6):
        for file in files:
            file.write(0, bytes([step]) * 100_000)
        cluster.run_command("tag", "add", directory, f"step-{step}")
        process = sync.start(directory, directory)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(random.uniform(0, 0.5))
        process.kill()
        process.wait()
        for name in list_tag_names(second_cluster, directory):
            expected = describe_tagged_tree(cluster, client, f"{directory}@{name}")
            path = f"{directory}@{name}"
            assert describe_tagged_tree(second_cluster, second_client, path) == expected
    sync.run(directory, directory)
    assert_equal_trees("")


@pytest.mark.parametrize("seed", range(int(os.environ.get("PIECELOG_SYNC_SEED_COUNT", "1"))))
def test_random_changes_between_tags(route, cluster, client, directory, assert_equal_trees, seed):
    generator = random.Random(seed)
    client.create_directory(directory)
    for _ in range(8):
        for _ in range(generator.randint(1, 15)):
            with contextlib.suppress(piecelog.Error):
                change_randomly(generator, client, directory)
        name = f"step-{generator.randrange(6)}"
        if generator.random() < 0.7:
            cluster.run_command("tag", "add", directory, name, "--replace")
        if generator.random() < 0.4:
            route.run("--delete")
    route.run("--delete")
    assert_equal_trees("")


@pytest.mark.parametrize("options", [[], ["--delete"]])
def test_tagged_directory_moves_into_one_that_was_tagged_later(
    route, client, directory, assert_equal_trees, options
):
    client.create(f"{directory}/done/earlier").write(0, b"earlier")
    client.create(f"{directory}/cycle/settings").write(0, b"settings")
    client.add_directory_tag(f"{directory}/cycle", "started")
    client.add_directory_tag(f"{directory}/done", "monday")
    client.add_directory_tag(directory, "top")
    file = client.create(f"{directory}/cycle/member/grid")
    client.add_directory_tag(f"{directory}/cycle/member", "step-0")
    file.write(0, b"untagged")
    client.rename(f"{directory}/cycle", f"{directory}/done/cycle")
    route.run(*options)
    assert_equal_trees("", "/done", "/done/cycle", "/done/cycle/member")


@pytest.mark.parametrize("seed", range(int(os.environ.get("PIECELOG_SYNC_SEED_COUNT", "2"))))
def test_random_moves_of_tagged_directories(sync, client, directory, assert_equal_trees, seed):
    generator, paths = random.Random(seed), {name: f"/{name}" for name in "abcd"}
    files = [client.create(f"{directory}{path}/grid") for path in paths.values()]
    for step in range(14):
        generator.choice(files).write(0, b"%d" % step)
        name = generator.choice("abcd")
        old, parent = paths[name], generator.choice(["", *paths.values()])
        if generator.random() < 0.6:
            client.add_directory_tag(directory + parent, f"step-{step}")
        elif not parent.startswith(old) and (new := f"{parent}/{name}") != old:
            client.rename(directory + old, directory + new)
            paths = {
                name: path.replace(old, new) if path.startswith(old) else path
                for name, path in paths.items()
            }
        if step == 13 or generator.random() < 0.1:
            sync.run(directory, directory)
            assert_equal_trees("", *paths.values())


def test_changed_ttl_is_copied(route, client, second_client, directory):
    client.create(f"{directory}/grid")
    for ttl in [3600, 86400]:
        client.add_directory_tag(directory, "step-0", ttl=ttl)
        route.run()
        assert ttl - 1000 < second_client.list_directory_tags(directory)[0].ttl <= ttl


def test_directory_tag_is_no_source_or_target(sync, cluster, client, directory, tmp_path):
    client.create(f"{directory}/run/member/grid")
    client.create(f"{directory}/other/new")
    client.add_directory_tag(f"{directory}/run", "step-0")
    sync.configs = {"--config": cluster.config}
    for path in ["", "/member", "/missing"]:
        address = f"{directory}/run@step-0{path}"
        sync.assert_failure("needs a live directory", address, f"file://{tmp_path}/copy")
        sync.assert_failure("needs a live directory", f"{directory}/other", address)
    assert [name for name, _ in client.list(directory)] == ["other", "run"]
    assert not (tmp_path / "copy").exists()


def test_refused_replay_changes_no_live_file(sync, client, second_client, directory):
    for name in ["conflict", "removed"]:
        client.create(f"{directory}/{name}")
    client.add_directory_tag(directory, "step-0")
    client.remove(f"{directory}/removed")
    second_client.create(f"{directory}/conflict")
    sync.assert_failure("--overwrite", directory, directory)
    assert second_client.list(directory) == [("conflict", False)]


@pytest.fixture
def removed_path(sync, client, directory):
    """A file that was copied, and then removed at the source before a tag."""
    file = client.create(f"{directory}/removed")
    file.write(0, b"data")
    sync.run(directory, directory)
    client.remove(file.path)
    client.add_directory_tag(directory, "step-0")
    sync.run(directory, directory)
    return file.path


def test_replay_without_delete_moves_a_file_to_the_trash(removed_path, second_client):
    second_client.restore_from_trash(removed_path)
    assert second_client.pin(removed_path).read() == b"data"


@pytest.mark.xfail(reason="a directory tag can record only the live tree", strict=True)
def test_replay_without_delete_keeps_a_removed_file(removed_path, second_client):
    assert second_client.pin(removed_path).read() == b"data"
