"""Sync with quotas, the trash and restricted tokens."""

import pytest
from sync_support import MIB, describe_store_tree, generate_data, list_paths

import piecelog

pytestmark = pytest.mark.xdist_group("sync-safety")


def assert_equal_trees(client, second_client, directory):
    assert describe_store_tree(second_client, directory) == describe_store_tree(client, directory)


def test_files_are_copied_and_moved_into_quotas(sync, client, second_client, directory):
    for name in ["a", "a/nested", "b"]:
        second_client.create_directory(f"{directory}/{name}")
        second_client.set_quota(f"{directory}/{name}", max_bytes=MIB)
    for name in ["top", "a/first", "a/second", "a/nested/deep/third"]:
        file = client.create(f"{directory}/{name}")
        file.add_tag("final", file.write(0, name.encode()))
    client.create_hard_link(f"{directory}/a/first", f"{directory}/a/link")
    client.create_symbolic_link("../top", f"{directory}/b/symbolic")
    sync.run(directory, directory)
    assert_equal_trees(client, second_client, directory)

    file_id = second_client.open(f"{directory}/a/second").id
    for source, target in [("a/second", "a/new/second"), ("top", "b/top"), ("a/nested/deep", "c")]:
        client.create_directory(f"{directory}/a/new", exist_ok=True)
        client.rename(f"{directory}/{source}", f"{directory}/{target}")
    sync.run(directory, directory, "--delete")
    assert_equal_trees(client, second_client, directory)
    assert second_client.open(f"{directory}/a/new/second").id == file_id


def test_directory_tags_are_replayed_above_a_quota(sync, client, second_client, directory):
    second_client.create_directory(f"{directory}/limited")
    second_client.set_quota(f"{directory}/limited", max_bytes=MIB)
    client.create(f"{directory}/limited/first").write(0, b"first")
    sync.run(directory, directory, "--overwrite")
    for step, name in enumerate(["first", "second"]):
        client.rename(f"{directory}/limited/{name}", f"{directory}/limited/moved-{step}")
        client.create(f"{directory}/limited/second").write(0, b"step %d" % step)
        client.add_directory_tag(directory, f"step-{step}")
    sync.run(directory, directory)
    assert_equal_trees(client, second_client, directory)
    assert second_client.pin(f"{directory}@step-0/limited/second").read() == b"step 0"
    assert second_client.pin(f"{directory}@step-1/limited/moved-1").read() == b"step 0"


@pytest.mark.parametrize("keeps_quota", [True, False])
def test_copy_that_exceeds_a_quota_is_not_published(
    sync, client, second_client, directory, keeps_quota
):
    limited = f"{directory}/limited"
    second_client.create_directory(limited)
    second_client.set_quota(limited, max_bytes=MIB)
    file = client.create(f"{limited}/grid")
    file.add_tag("small", file.write(0, b"small"))
    file.write(0, generate_data(2 * MIB))
    sync.assert_failure("exceed the quota", directory, directory)
    with pytest.raises(piecelog.NotFoundError):
        second_client.stat(file.path)
    if keeps_quota:
        second_client.set_quota(limited, max_bytes=2 * MIB)
    else:
        second_client.remove_quota(limited)
    sync.run(directory, directory)
    assert_equal_trees(client, second_client, directory)
    assert second_client.list_trash(directory) == []


def test_abandoned_staging_file_bypasses_a_trash_for_all_files(
    sync, client, second_client, directory
):
    second_client.create_directory(directory)
    second_client.set_trash_policy(directory, all_files=True)
    second_client.set_quota(directory, max_bytes=MIB)
    client.create(f"{directory}/grid").write(0, generate_data(2 * MIB))
    sync.assert_failure("exceed the quota", directory, directory)
    assert len(second_client.list(directory)) == 1
    client.remove(f"{directory}/grid")
    sync.run(directory, directory)
    assert second_client.list(directory) == second_client.list_trash(directory) == []


def test_removed_copy_is_in_the_trash_under_its_path(sync, client, second_client, directory):
    for name in ["moved", "removed"]:
        file = client.create(f"{directory}/{name}")
        file.add_tag("final", file.write(0, name.encode()))
    sync.run(directory, directory)
    client.rename(f"{directory}/moved", f"{directory}/new")
    client.remove(file.path)
    sync.run(directory, directory, "--delete")
    assert [entry.path for entry in second_client.list_trash(directory)] == [file.path]
    for restoring_client in [client, second_client]:
        restoring_client.restore_from_trash(file.path)
    assert sync.run(directory, directory, "--delete")["written_bytes"] == 0
    assert_equal_trees(client, second_client, directory)


def test_target_token_may_have_paths_but_no_user_id(
    sync, client, second_cluster, second_client, directory, tmp_path
):
    file = client.create(f"{directory}/grid")
    file.add_tag("final", file.write(0, generate_data(MIB)))
    second_client.create_directory(directory)
    config = second_cluster.create_writer_config(tmp_path, "--uid", "1001", "--gid", "100")
    sync.assert_failure("has the user ID 1001", directory, directory, "--target-config", config)
    assert list_paths(second_client, directory) == {}
    config = second_cluster.create_writer_config(tmp_path, "--path", directory)
    sync.run(directory, directory, "--target-config", config)
    assert_equal_trees(client, second_client, directory)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the lock file exceeds the quota")
def test_delete_frees_a_target_at_its_file_quota(sync, client, second_cluster, directory):
    client.create(f"{directory}/obsolete")
    sync.run(directory, directory)
    second_cluster.run_command("quota", "set", directory, "--files", "1")
    client.remove(f"{directory}/obsolete")
    sync.run(directory, directory, "--delete")
