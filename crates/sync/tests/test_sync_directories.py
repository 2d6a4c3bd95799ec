"""A local directory is copied as it is, and an incomplete backup in one is reported."""

import mmap
import os
import shutil
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster_fixtures import wait_until
from sync_support import MIB, describe_local_tree, generate_data, list_paths, start_slow_copy

pytestmark = pytest.mark.xdist_group("sync-directories")


@pytest.fixture
def backup(sync, client, directory, tmp_path):
    """Its files have one size and one modification time, and a tag on an earlier version."""
    for name in ["first", "second", "member/third"]:
        file = client.create(f"{directory}/{name}")
        file.add_tag("initial", file.write(0, b"initial"))
        file.write(0, name[:5].encode() * 1000)
    sync.run(directory, f"file://{tmp_path}/backup")
    return tmp_path / "backup"


@pytest.mark.parametrize("is_copied", [False, True])
@pytest.mark.parametrize("damage", [Path.unlink, lambda path: os.truncate(path, 10)])
def test_damaged_file_is_reported(sync, backup, second_client, directory, damage, is_copied):
    if is_copied:
        backup = shutil.copytree(backup, backup.with_name("copy"))
    damage(backup / "first")
    sync.assert_failure("the manifest lists", f"file://{backup}", directory)
    paths = ["first", "member", "member/third", "second"]
    assert list(list_paths(second_client, directory)) == paths
    for path in ["first", "first@initial", "second@initial"]:
        assert second_client.pin(f"{directory}/{path}").read() == b"initial"


def test_damaged_file_does_not_revert_its_copy(sync, backup, second_client, directory, tmp_path):
    targets = [directory, f"file://{tmp_path}/restored"]
    for target in targets:
        sync.run(f"file://{backup}", target)
    (backup / "first").unlink()
    for target in targets:
        sync.assert_failure("the manifest lists", f"file://{backup}", target, "--delete")
    assert second_client.pin(f"{directory}/first").read() == b"first" * 1000
    assert (tmp_path / "restored/first").read_bytes() == b"first" * 1000


def test_repaired_backup_completes_a_restore(sync, backup, second_client, directory):
    (backup / "first").unlink()
    sync.assert_failure("the manifest lists", f"file://{backup}", directory)
    sync.run(directory, f"file://{backup}")
    sync.run(f"file://{backup}", directory)
    assert second_client.pin(f"{directory}/first").read() == b"first" * 1000


def test_entries_replaced_after_the_manifest_keep_their_tags(
    sync, client, second_client, directory, tmp_path
):
    file = client.create(f"{directory}/grid")
    file.add_tag("final", file.write(0, b"file"))
    client.create(f"{directory}/member/state").write(0, b"directory")
    client.add_directory_tag(f"{directory}/member", "step-0")
    sync.run(directory, f"file://{tmp_path}/backup")
    control_directory = tmp_path / "backup/.piecelog-sync"
    manifest = (control_directory / "manifest").read_bytes()
    client.remove(file.path)
    client.create(file.path).write(0, b"replacement")
    client.rename(f"{directory}/member", f"{directory}-moved")
    client.create_directory(f"{directory}/member")
    sync.run(directory, f"file://{tmp_path}/backup")
    # This is the state after a pass that is killed before it writes the manifest.
    (control_directory / "manifest").write_bytes(manifest)
    sync.run(f"file://{tmp_path}/backup", directory)
    assert second_client.pin(f"{directory}/grid").read() == b"replacement"
    assert second_client.pin(f"{directory}/grid.~1~@final").read() == b"file"
    assert second_client.pin(f"{directory}/member.~1~@step-0/state").read() == b"directory"


def test_file_with_only_a_staging_link_is_reported(sync, client, directory, tmp_path):
    client.create(f"{directory}/grid").write(0, b"data")
    backup = tmp_path / "backup"
    sync.run(directory, f"file://{backup}")
    manifest = (backup / ".piecelog-sync/manifest").read_bytes()
    client.rename(f"{directory}/grid", f"{directory}/moved")
    client.create(f"{directory}/grid")
    sync.run(directory, f"file://{backup}")
    # This is the state after a pass that is killed before it gives the file its new path.
    (backup / ".piecelog-sync/manifest").write_bytes(manifest)
    (backup / "moved").rename(backup / ".piecelog-sync/staging/0-0.moved.0")
    sync.assert_failure("the manifest lists", f"file://{backup}", directory)


def test_interrupted_first_backup_is_no_source(sync, client, directory, tmp_path):
    client.create(f"{directory}/grid").write(0, generate_data(12 * MIB))
    process = start_slow_copy(sync, directory, f"file://{tmp_path}")
    process.kill()
    process.wait()
    sync.assert_failure("has not completed", f"file://{tmp_path}", directory)


def test_subdirectory_of_a_backup_reports_its_tags(sync, backup, second_client, directory):
    sync.assert_failure("the tags of this directory", f"file://{backup}/member", directory)
    assert second_client.pin(f"{directory}/third").read() == b"membe" * 1000


def rename_file(source, target):
    source.rename(target)


@pytest.mark.parametrize("is_copied", [False, True])
@pytest.mark.parametrize("replace", [rename_file, shutil.copy2])
def test_replaced_file_with_equal_size_and_time_is_copied(
    sync, cluster, client, second_client, directory, tmp_path, replace, is_copied
):
    original, backup = tmp_path / "original", tmp_path / "backup"
    original.mkdir()
    for name in "ab":
        (original / name).write_text(name)
        os.utime(original / name, (0, 0))
    sync.run(f"file://{original}", directory, "--target-config", cluster.config)
    client.add_directory_tag(directory, "final")
    sync.run(directory, f"file://{backup}")
    if is_copied:
        backup = shutil.copytree(backup, backup.with_name("copy"))
    sync.run(f"file://{backup}", directory)
    replace(backup / "b", backup / "a")
    sync.run(f"file://{backup}", directory)
    assert second_client.pin(f"{directory}/a").read() == b"b"


def test_changed_mode_of_a_copy_is_copied(sync, backup, directory, tmp_path):
    sync.run(f"file://{backup}", f"file://{tmp_path}/restored")
    (backup / "first").chmod(0o600)
    (backup / "member").chmod(0o700)
    sync.run(f"file://{backup}", f"file://{tmp_path}/restored")
    assert describe_local_tree(tmp_path / "restored") == describe_local_tree(backup)


def is_in_memory(path):
    return subprocess.check_output(["stat", "-f", "-c", "%T", path], text=True).strip() == "tmpfs"


@pytest.mark.parametrize("parent", [Path(__file__).parents[3] / "target", Path("/dev/shm")])
def test_write_through_a_mapping_is_copied(request, sync, second_client, directory, parent):
    if is_in_memory(parent):
        reason = "tmpfs never write-protects a mapped page, so its next write changes no time"
        request.applymarker(pytest.mark.xfail(reason=reason, strict=True))
    with tempfile.TemporaryDirectory(dir=parent) as source, open(f"{source}/state", "w+b") as file:
        file.truncate(4096)
        with mmap.mmap(file.fileno(), 4096) as mapping:
            for data in [b"1" * 4096, b"2" * 4096]:
                mapping[:] = data
                sync.run(f"file://{source}", directory)
                assert second_client.pin(f"{directory}/state").read() == data


@pytest.mark.skipif(os.geteuid() != 0, reason="it drops the capabilities of root")
def test_read_only_staging_file_is_resumed(sync, tmp_path):
    source, target = tmp_path / "source", tmp_path / "target"
    source.mkdir()
    (source / "grid").write_bytes(generate_data(12 * MIB))
    addresses = [f"file://{source}", f"file://{target}"]
    process = start_slow_copy(sync, *addresses)
    process.kill()
    process.wait()
    # A pass sets the mode just before the rename.
    (staged,) = target.glob(".piecelog-sync/staging/*")
    staged.chmod(0o444)
    command = ["setpriv", "--bounding-set=-dac_override", "piecelog", "sync", *addresses]
    subprocess.run(command, env=sync.environment, check=True)
    assert (target / "grid").read_bytes() == (source / "grid").read_bytes()


def test_update_of_a_file_writes_only_the_changed_range(request, sync, client, directory, tmp_path):
    file = client.create(f"{directory}/grid")
    file.write(0, generate_data(MIB))
    sync.run(directory, f"file://{tmp_path}")
    command = ["cp", "--reflink=always", tmp_path / "grid", tmp_path / "reflink"]
    if subprocess.run(command, capture_output=True, check=False).returncode:
        reason = "without reflinks, an atomic replacement needs a copy of the whole file"
        request.applymarker(pytest.mark.xfail(reason=reason, strict=True))
    file.write(0, b"data")
    report = sync.run(directory, f"file://{tmp_path}")
    assert report["written_bytes"] + report["duplicated_bytes"] == 4096


def test_missing_objects_are_copied_again(sync, client, second_client, directory, tmp_path):
    for name in ["kept", "removed"]:
        file = client.create(f"{directory}/{name}")
        file.add_tag("first", file.write(0, generate_data(100_000, name)))
    client.add_directory_tag(directory, "step-0")
    client.remove(file.path)
    sync.run(directory, f"file://{tmp_path}")
    paths = list(tmp_path.glob(".piecelog-sync/objects/*"))
    for path in paths:
        path.unlink()
    client.open(f"{directory}/kept").add_tag(
        "second", client.open(f"{directory}/kept").write(0, b"x")
    )
    sync.run(directory, f"file://{tmp_path}")
    sync.run(f"file://{tmp_path}", directory)
    for path in ["@step-0/removed", "/kept@first", "/kept@second"]:
        assert second_client.pin(directory + path).read() == client.pin(directory + path).read()


def test_lost_directory_tag_is_reported_until_it_is_deleted(
    sync, client, second_client, directory, tmp_path
):
    file, address = client.create(f"{directory}/grid"), f"file://{tmp_path}"
    file.write(0, b"step-0")
    client.add_directory_tag(directory, "step-0")
    sync.run(directory, address)
    for path in list(tmp_path.glob(".piecelog-sync/objects/*")):
        path.unlink()
    client.remove_directory_tag(directory, "step-0")
    file.write(0, b"step-1")
    client.add_directory_tag(directory, "step-1")
    sync.assert_failure("has lost the tree", directory, address)
    sync.run(directory, address, "--delete")
    sync.run(address, directory)
    assert second_client.pin(f"{directory}@step-1/grid").read() == b"step-1"


def test_lost_index_does_not_fail_later_backups(sync, client, directory, tmp_path):
    file = client.create(f"{directory}/grid")
    # The index of more than four ranges is an object.
    for index in range(6):
        file.write(index * 4 * MIB, b"data")
    file.add_tag("final")
    sync.run(directory, f"file://{tmp_path}")
    for path in list(tmp_path.glob(".piecelog-sync/objects/*")):
        path.unlink()
    client.remove(file.path)
    client.create(f"{directory}/later")
    sync.run(directory, f"file://{tmp_path}")
    assert (tmp_path / "later").exists()


def test_growing_directory_without_birth_times_is_copied(
    sync, cluster, client, directory, tmp_path
):
    for index in range(100):
        client.create(f"{directory}/old-{index}")
    mount_point, stop = tmp_path / "mount", threading.Event()
    mount_point.mkdir()

    def create_files():
        for index in range(300):
            Path(f"{mount_point}{directory}/new-{index}").write_bytes(b"")
            if stop.wait(0.05):
                return

    mount = subprocess.Popen(["piecelog", "mount", mount_point], env=cluster.get_environment())
    try:
        wait_until(mount_point.is_mount)
        with ThreadPoolExecutor() as executor:
            creation = executor.submit(create_files)
            try:
                sync.run(f"file://{mount_point}{directory}", f"file://{tmp_path}/copy")
            finally:
                stop.set()
            creation.result()
    finally:
        mount.terminate()
        mount.wait()
    assert len(list(tmp_path.glob("copy/old-*"))) == 100
