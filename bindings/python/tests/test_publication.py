"""Tags, waits, history, conditional writes, clones and restores."""

import pickle
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_fixtures import is_expired, wait_until

import piecelog


def test_tags_select_versions(file):
    for step in (9, 10):
        file.write(0, b"%2d" % step)
        file.add_tag(f"step-{step}")
    assert file.list_tags() == [("step-10", 2, None), ("step-9", 1, None)]
    assert file.read(version="step-9") == (1, b" 9")
    assert file.read(0, 2, version="step-*") == (2, b"10")
    with pytest.raises(piecelog.AlreadyExistsError):
        file.add_tag("step-9")
    assert file.add_tag("step-9", replace=True) == 2
    assert file.remove_tag("step-9") == 2
    with pytest.raises(piecelog.VersionNotFoundError):
        file.pin("step-9")
    with pytest.raises(piecelog.InvalidArgumentError, match="digits"):
        file.add_tag("42")


def test_tag_expires_after_its_ttl(file):
    file.add_tag("short", ttl=0.2)
    file.add_tag("long", ttl=3600)
    wait_until(lambda: [tag.name for tag in file.list_tags()] == ["long"])


def test_collective_tag_holds_the_writes_of_all_ranks(cluster, file):
    def run_rank(rank):
        handle = piecelog.connect(cluster.config).open(file.path)
        handle.write(rank, b"1")
        version = handle.add_tag("step-1", rank=rank, rank_count=6)
        handle.write(rank, b"2")
        return version

    with ThreadPoolExecutor(6) as executor:
        assert list(executor.map(run_rank, range(6))) == [6] * 6
    assert file.read(version="step-1").data == b"111111"


def test_collective_tag_with_a_missing_rank_leaves_no_tag(file):
    with pytest.raises(piecelog.WaitTimeoutError):
        file.add_tag("step-1", rank=0, rank_count=2, timeout=0.2)
    assert file.list_tags() == []


def test_wait_releases_the_gil_and_returns_the_tagged_version(file):
    with pytest.raises(TimeoutError, match="ready"):
        file.wait_for_version("ready", timeout=0)
    with ThreadPoolExecutor(1) as executor:
        waiter = executor.submit(file.wait_for_version, "ready", timeout=60)
        file.write(0, b"x")
        assert not waiter.done()
        file.add_tag("ready")
        assert waiter.result() == 1


def test_watch_coalesces_versions(file):
    versions = file.watch(min_version=1)
    file.write(0, b"a")
    assert next(versions) == 1
    file.write(0, b"b")
    file.write(0, b"c")
    assert next(versions) == 3


def test_history_and_diff(file):
    file.write(0, bytes(1000))
    file.write(100, b"x" * 10)
    file.append(b"y" * 5)
    summaries = [summary[:4] for summary in file.list_versions(max_count=2)]
    assert summaries == [(3, "append", 1005, 5), (2, "write", 1000, 10)]
    assert file.diff(1, 3) == [(100, 10), (1000, 5)]


def test_conditional_write_conflicts_only_on_its_own_bytes(file):
    version = file.write(0, b"aaaa")
    file.write(2, b"bb")
    assert file.write(0, b"cc", if_unchanged_since=version) == 3
    with pytest.raises(piecelog.ConflictError):
        file.write(3, b"d", if_unchanged_since=version)
    assert file.read() == (3, b"ccbb")


def test_fencing_restore_stops_older_handles(client, file):
    file.write(0, b"checkpoint")
    old_handle = client.open(file.path)
    old_handle.write(0, b"incomplete step")
    assert file.restore(1, fence=True) == 3
    for handle in (old_handle, pickle.loads(pickle.dumps(old_handle))):
        with pytest.raises(piecelog.FencedError):
            handle.write(0, b"late")
    file.append(b"1")
    client.open(file.path).append(b"2")
    assert file.read().data == b"checkpoint12"


def test_tag_and_clone_survive_compaction_reclamation_and_restart(private_cluster):
    rng = random.Random(3)
    client = piecelog.connect(private_cluster.config)

    def write_fragments(file, content):
        for _ in range(300):
            offset, data = rng.randrange(len(content) - 500), rng.randbytes(500)
            content[offset : offset + 500] = data
            file.write(offset, data)
        return bytes(content)

    source = client.create("/source")
    content = bytearray(rng.randbytes(1 << 20))
    source.write(0, content)
    cloned_content = write_fragments(source, content)
    source.clone("/clone")
    tagged = source.clone("/tagged")
    client.remove("/source")
    tagged.set_retention(window=0, history_bytes=0)
    tagged_content = write_fragments(tagged, content)
    tagged_version = tagged.add_tag("step-1")
    latest_content = write_fragments(tagged, content)

    wait_until(lambda: is_expired(tagged, tagged_version + 299))
    for path in ("/clone", "/tagged"):
        wait_until(lambda path=path: client.pin(path).count_fragments() <= 2, timeout=120)
    private_cluster.stop()
    private_cluster.start()

    assert client.open("/clone").read().data == cloned_content
    assert tagged.read(version="step-1").data == tagged_content
    assert tagged.read().data == latest_content


def test_fencing_restore_command_selects_its_tag_in_the_same_commit(cluster, file):
    def write_steps():
        with pytest.raises(piecelog.FencedError):
            for step in range(60_000):
                file.add_tag(f"step-{step}", file.write(0, b"%8d" % step))

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_steps)
        file.wait_for_version("step-0")
        cluster.run_command("restore", "--fence", f"{file.path}@step-*")
        writer.result()
    assert file.read().data == file.read(version="step-*").data
