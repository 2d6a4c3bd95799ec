"""A pass loses nothing at the target, survives its own crash, and refuses bad input."""

import json
import os
import random
import re
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster_fixtures import wait_until
from sync_support import (
    BUCKET,
    MIB,
    describe_store_tree,
    fetch_metrics,
    generate_data,
    list_paths,
    start_with_metrics,
)

import piecelog

pytestmark = pytest.mark.xdist_group("sync-safety")


def test_removals_need_delete(route, client, second_client, directory):
    for name in ["kept", "removed", "old/removed"]:
        client.create(f"{directory}/{name}").add_tag("first")
    route.run()
    second_client.create(f"{directory}/old/foreign")
    second_client.open(f"{directory}/kept").add_tag("foreign")
    before = describe_store_tree(second_client, directory)
    for name in ["removed", "old/removed", "old"]:
        client.remove(f"{directory}/{name}")
    client.open(f"{directory}/kept").remove_tag("first")
    route.run()
    assert describe_store_tree(second_client, directory) == before
    route.run("--delete")
    assert list(list_paths(second_client, directory)) == ["kept", "old", "old/foreign"]
    assert [tag.name for tag in second_client.open(f"{directory}/kept").list_tags()] == ["foreign"]


@pytest.mark.parametrize("route", ["file", "s3"], indirect=True)
def test_archive_keeps_the_tags_of_a_replaced_file(route, client, second_client, directory):
    for text in [b"first", b"second"]:
        file = client.create(f"{directory}/grid")
        file.add_tag("final", file.write(0, text))
        route.sync.run(*route.hops[0])
        client.remove(file.path)
    route.sync.run(*route.hops[1])
    assert second_client.pin(f"{directory}/grid.~1~@final").read() == b"first"
    assert second_client.pin(f"{directory}/grid@final").read() == b"second"


def test_link_does_not_replace_a_directory_without_delete(route, client, second_client, directory):
    client.create(f"{directory}/data/grid").write(0, b"data")
    route.run()
    client.remove(f"{directory}/data/grid")
    client.remove(f"{directory}/data")
    client.create_symbolic_link("/elsewhere", f"{directory}/data")
    route.sync.assert_failure("--delete", *route.hops[0])
    for hop in route.hops[1:]:
        route.sync.run(*hop, "--delete")
    assert second_client.pin(f"{directory}/data/grid").read() == b"data"
    route.run("--delete")
    assert second_client.read_link(f"{directory}/data") == "/elsewhere"


def test_foreign_data_in_a_store_needs_overwrite(sync, client, second_client, directory):
    names = ["changed", "foreign", "new", "tagged"]
    for name in ["changed", "tagged"]:
        client.create(f"{directory}/{name}")
    sync.run(directory, directory)
    for name in ["changed", "foreign"]:
        second_client.create(f"{directory}/{name}", exist_ok=True).write(0, b"target")
    second_client.open(f"{directory}/tagged").add_tag("step-1")
    for name in names:
        file = client.create(f"{directory}/{name}", exist_ok=True)
        file.add_tag("step-1", file.write(0, b"new"))
    sync.assert_failure("3 of the entries were not copied", directory, directory, "--delete")
    contents = [second_client.pin(f"{directory}/{name}").read() for name in names]
    assert contents == [b"target", b"target", b"new", b""]
    sync.run(directory, directory, "--overwrite")
    assert describe_store_tree(second_client, directory) == describe_store_tree(client, directory)
    sync.run(directory, directory)


def test_foreign_data_in_a_directory_needs_overwrite(sync, client, directory, tmp_path):
    target, outside = tmp_path / "target", tmp_path / "outside"
    outside.mkdir()
    target.mkdir(0o711)
    (target / "unrelated").write_text("target")
    client.create(f"{directory}/changed").write(0, b"new")
    sync.run(directory, f"file://{target}")
    for name in ["changed", "foreign"]:
        (target / name).write_text("target")
    (target / "link").symlink_to(outside)
    for name in ["foreign", "link/file"]:
        client.create(f"{directory}/{name}").write(0, b"new")
    sync.assert_failure("--overwrite", directory, f"file://{target}", "--delete")
    assert [(target / name).read_text() for name in ["changed", "foreign"]] == ["target"] * 2
    sync.run(directory, f"file://{target}", "--overwrite", "--delete")
    names = ["changed", "foreign", "link/file", "unrelated"]
    assert [(target / name).read_text() for name in names] == ["new", "new", "new", "target"]
    assert (list(outside.iterdir()), target.stat().st_mode & 0o777) == ([], 0o711)


def test_another_source_deletes_nothing(route, client, second_client, directory):
    client.create(f"{directory}/grid").write(0, b"data")
    route.run()
    client.create_directory(f"{directory}-empty")
    route.sync.start(f"{directory}-empty", route.addresses[1], "--delete").wait()
    for hop in route.hops[1:]:
        route.sync.run(*hop, "--delete")
    assert second_client.pin(f"{directory}/grid").read() == b"data"


def test_local_file_gets_no_setuid_bit(sync, tmp_path):
    (tmp_path / "source").mkdir()
    (tmp_path / "source/program").touch()
    (tmp_path / "source/program").chmod(0o6755)
    sync.run(f"file://{tmp_path}/source", f"file://{tmp_path}/target")
    assert (tmp_path / "target/program").stat().st_mode & 0o7777 == 0o755
    assert f'"mode":{0o6755},' in (tmp_path / "target/.piecelog-sync/manifest").read_text()


def test_killed_copy_resumes(route, client, second_client, directory):
    file = client.create(f"{directory}/grid")
    file.add_tag("final", file.write(0, generate_data(64 * MIB)))
    for hop in route.hops:
        options = ["--checkpoint-size", "4MiB", "--max-rate", "12MiB"]
        process, url = start_with_metrics(route.sync, *hop, *options)
        wait_until(lambda url=url: fetch_metrics(url)["written_bytes_total"] >= 12 * MIB)
        process.kill()
        process.wait()
        with pytest.raises(piecelog.NotFoundError):
            second_client.stat(f"{directory}/grid")
        # A local target writes the archive and the file.
        copy_count = 2 if hop[1].startswith("file:") else 1
        assert route.sync.run(*hop)["read_bytes"] <= (copy_count * 64 - 4) * MIB
    assert describe_store_tree(second_client, directory) == describe_store_tree(client, directory)


def test_readers_see_whole_versions_while_passes_are_killed(
    route, client, second_client, directory
):
    """Each version has its step in all rows. Two passes run at a time, until they are killed."""
    offsets, stop = range(0, 12 * MIB, MIB), threading.Event()
    file = client.create(f"{directory}/grid")

    def write_step(step):
        rows = [(offset, bytes([step]) * 200_000) for offset in offsets]
        file.add_tag(f"step-{step}", file.writev(rows))

    def read_step(path):
        with second_client.pin(path) as snapshot:
            (step,) = set(b"".join(snapshot.readv([(offset, 200_000) for offset in offsets])))
            return step

    def check_target():
        while not stop.wait(0.02):
            if second_client.list(directory)[-1:] == [("grid", False)]:
                read_step(file.path)
                for tag in second_client.open(file.path).list_tags()[-2:]:
                    assert tag.name == f"step-{read_step(f'{file.path}@{tag.name}')}"

    second_client.create_directory(directory)
    with ThreadPoolExecutor() as executor:
        reader = executor.submit(check_target)
        try:
            for step in range(1, 16):
                write_step(step)
                hops = route.hops * 2
                processes = [route.sync.start(*hop, "--checkpoint-size", "1") for hop in hops]
                stop.wait(random.uniform(0, 0.4))
                for process in processes:
                    process.kill()
                    process.wait()
            route.run("--overwrite")
        finally:
            stop.set()
        reader.result()
    assert describe_store_tree(second_client, directory) == describe_store_tree(client, directory)


def test_follow_copies_new_tags_and_exports_its_lag(route, client, second_client, directory):
    file = client.create(f"{directory}/grid")
    processes = []
    for hop in route.hops:
        process, url = start_with_metrics(route.sync, *hop, "--follow", "--interval", "50ms")
        assert json.loads(process.stdout.readline())["failures"] == []
        processes.append(process)
    for step in range(3):
        data = generate_data(MIB)
        file.add_tag(f"step-{step}", file.write(0, data))
        second_client.open(file.path).wait_for_version(f"step-{step}", timeout=60)
        assert second_client.pin(f"{file.path}@step-*").read() == data
    # The lag grows for as long as a conflict keeps a version from the target.
    second_client.create(f"{directory}/conflict")
    client.create(f"{directory}/conflict")
    wait_until(
        lambda: fetch_metrics(url)["failures_total"] and fetch_metrics(url)["lag_seconds"] > 2
    )
    second_client.remove(f"{directory}/conflict")
    wait_until(lambda: fetch_metrics(url)["lag_seconds"] < 2)
    assert fetch_metrics(url)["tags_total"] == 3
    for process in processes:
        process.send_signal(signal.SIGTERM)
        assert process.wait() == 0


def test_reader_token_suffices_for_a_source(sync, cluster, client, directory, tmp_path):
    file = client.create(f"{directory}/grid")
    token = cluster.run_command("token", "create", directory[1:], "--role", "reader")
    config = tmp_path / "reader.toml"
    config.write_text(re.sub(r"(?m)^token = .*", f'token = "{token}"', cluster.config.read_text()))
    for offset in [MIB, 0]:
        file.write(offset, b"data")
        sync.run(directory, f"file://{tmp_path}/target", "--source-config", config)
    assert (tmp_path / "target/grid").read_bytes() == file.read().data


def test_s3_certificate_is_verified(sync, s3_url, s3_server, s3_ports, client, directory):
    client.create(f"{directory}/grid").write(0, b"data")
    sync.environment["AWS_ENDPOINT_URL"] = f"https://127.0.0.1:{s3_ports['s3.port.https']}"
    sync.assert_failure("certificate", directory, s3_url)
    sync.environment["SSL_CERT_FILE"] = str(s3_server.ca_path)
    assert sync.run(directory, s3_url)["verified_bytes"] == 4


def test_file_that_moves_during_the_scans_is_not_removed(sync, client, second_client, directory):
    paths, stop = [f"{directory}/grid", f"{directory}/a/b/c/d/e/f/grid"], threading.Event()
    client.create(paths[1]).write(0, b"data")
    sync.run(directory, directory)

    def move_until_stopped():
        while not stop.is_set():
            paths.reverse()
            client.rename(*paths)

    with ThreadPoolExecutor() as executor:
        mover = executor.submit(move_until_stopped)
        try:
            for _ in range(20):
                sync.start(directory, directory, "--delete").wait()
                assert "file" in list_paths(second_client, directory).values()
        finally:
            stop.set()
        mover.result()


def test_archive_of_format_version_1_is_restored(sync, second_client, directory):
    sync.run(f"file://{Path(__file__).with_name('archive-1')}", directory)
    contents = [
        second_client.pin(f"{directory}{path}").read() for path in ["@step-1/grid", "/grid@final"]
    ]
    assert contents == [b"first".ljust(100_000, b"\0"), b"first".ljust(99_995, b"\0") + b"final"]


def test_s3_archive_frees_unused_objects(sync, s3_url, s3_server, client, directory):
    file = client.create(f"{directory}/grid")
    foreign_key = f"{directory[1:]}/.piecelog-sync/objects/notes.txt"
    s3_server.send_request("PUT", f"{BUCKET}/{foreign_key}", b"foreign")
    for _ in range(3):
        file.write(0, generate_data(5 * MIB))
        sync.run(directory, s3_url)
    sizes = s3_server.list_keys(s3_url)
    assert foreign_key in sizes and 5 * MIB < sum(sizes.values()) < 5 * MIB + 10_000


@pytest.mark.parametrize(
    ("pattern", "change", "expected_message"),
    [
        ("objects/*", lambda data: b"x" + data[1:], "is corrupt"),
        ("objects/*", lambda data: None, "is missing"),
        ("manifest", lambda data: data.replace(b"grid", b"../x"), "checksum differs"),
        ("manifest", lambda data: data.replace(b" 1 ", b" 2 ", 1), 'format version is "2"'),
    ],
)
def test_damaged_archive_publishes_nothing(
    sync, client, second_client, directory, tmp_path, pattern, change, expected_message
):
    file = client.create(f"{directory}/grid")
    file.add_tag("final", file.write(0, b"data"))
    sync.run(directory, f"file://{tmp_path}")
    (path,) = tmp_path.glob(f".piecelog-sync/{pattern}")
    data = change(path.read_bytes())
    path.write_bytes(data) if data else path.unlink()
    sync.assert_failure(expected_message, f"file://{tmp_path}", directory)
    with pytest.raises(piecelog.NotFoundError):
        second_client.stat(file.path)


def test_unusable_names_are_reported_and_prevent_removals(sync, second_client, directory, tmp_path):
    (tmp_path / "removed").touch()
    sync.run(f"file://{tmp_path}", directory)
    (tmp_path / "removed").unlink()
    for name in ["valid", os.fsdecode(b"\xff")]:
        (tmp_path / name).touch()
    sync.assert_failure("not UTF-8", f"file://{tmp_path}", directory, "--delete")
    assert list(list_paths(second_client, directory)) == ["removed", "valid"]


def test_invalid_arguments_name_their_cause(sync, s3_url, cluster, client, directory, tmp_path):
    client.create(f"{directory}/grid")
    client.create_symbolic_link(directory[1:], f"{directory}-link")
    for address in ["relative", "file://relative", "s3://", "s3://bucket/../x", "ftp://host/x"]:
        sync.assert_failure("invalid value", directory, address, expected_code=2)
    for target in [directory, f"{directory}/copy", f"{directory}-link/a/b", "/"]:
        arguments = [directory, target, "--target-config", cluster.config]
        sync.assert_failure("one contains the other", *arguments)
    sync.assert_failure("one contains the other", f"file://{tmp_path}", f"file://{tmp_path}/a/b")
    sync.assert_failure("is not a directory", f"{directory}/grid", s3_url)
    sync.assert_failure("cannot read the source", f"{directory}/missing", s3_url, "--follow")
    sync.assert_failure("cannot open directory", f"file://{tmp_path}/missing", directory)
    sync.assert_failure("has no archive", s3_url, directory)
    sync.assert_failure("NoSuchBucket", "s3://missing", directory)
    sync.environment["AWS_SECRET_ACCESS_KEY"] = "wrong"
    sync.assert_failure("SignatureDoesNotMatch", directory, s3_url)
    del sync.environment["AWS_SECRET_ACCESS_KEY"]
    sync.assert_failure("AWS_SECRET_ACCESS_KEY", directory, s3_url)
