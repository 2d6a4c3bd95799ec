"""Directory tags in the Python client and in fsspec."""

import pickle
from concurrent.futures import ThreadPoolExecutor

import pytest

import piecelog

NAMES = [f"tile-{index}" for index in range(8)]


def write_step(client, directory, step):
    for name in NAMES:
        client.create(f"{directory}/{name}", exist_ok=True).write(0, b"%04d" % step)
    return client.add_directory_tag(directory, f"step-{step}")


def test_a_tree_holds_one_step_while_later_ones_are_published(client, directory):
    write_step(client, directory, 0)
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(lambda: [write_step(client, directory, n) for n in range(1, 20)])
        while not writer.done():
            tree = client.open_tree(directory, "step-*")
            steps = {f"step-{int(tree.pin(name).read(0, 4))}" for name in NAMES}
            assert steps == {tree.name}
    assert [tag.version for tag in client.list_directory_tags(directory)][1:] == writer.result()


def test_a_tree_is_compared_cloned_and_restored(client, directory):
    version = write_step(client, directory, 1)
    tree = pickle.loads(pickle.dumps(client.open_tree(directory)))
    client.rename(f"{directory}/tile-0", f"{directory}/moved")
    survivor = client.open(f"{directory}/tile-1")
    survivor.truncate(0)
    assert (tree.version, tree.stat("tile-1").size) == (version, 4)
    assert [entry.name for entry in tree.list()] == NAMES
    assert tree.diff() == [("moved", "added"), ("tile-0", "removed"), ("tile-1", "modified")]
    tree.clone(f"{directory}-copy")
    tree.restore(fence=True)
    with pytest.raises(piecelog.FencedError):
        survivor.write(0, b"late")
    assert client.remove_directory_tag(directory, "step-1") == version
    with pytest.raises(piecelog.VersionExpiredError):
        tree.pin("tile-0")
    for path in (directory, f"{directory}-copy"):
        assert [entry.name for entry in client.list(path)] == NAMES
        assert {client.pin(f"{path}/{name}").read(0, 4) for name in NAMES} == {b"0001"}


def test_a_collective_tag_ends_a_wait(client, directory):
    def report(rank):
        return client.add_directory_tag(directory, "step-1", 3600, rank=rank, rank_count=3)

    client.create_directory(directory)
    with pytest.raises(piecelog.WaitTimeoutError):
        client.wait_for_directory_tag(directory, "step-*", timeout=0.1)
    with pytest.raises(piecelog.InvalidArgumentError, match="rank_count"):
        client.add_directory_tag(directory, "step-1", rank=0)
    with ThreadPoolExecutor(4) as executor:
        waiter = executor.submit(client.wait_for_directory_tag, directory, "step-*")
        assert set(executor.map(report, range(3))) == {waiter.result().version}
    assert 3000 < client.list_directory_tags(directory)[0].ttl <= 3600


def test_fsspec_reads_a_tag_after_the_live_files_are_removed(client, fs, directory, tmp_path):
    fs.pipe({f"{directory}/a.nc": b"first", f"{directory}/sub/b.nc": b"second"})
    client.create_symbolic_link("sub/b.nc", f"{directory}/link")
    client.create_symbolic_link("/etc", f"{directory}/outer")
    live_infos = fs.ls(directory)
    resolved = f"{directory}@{client.add_directory_tag(directory, 'step-1')}"
    fs.rm(f"{directory}/*", recursive=True)
    top = f"{directory}@step-*"
    expected = [{**info, "name": info["name"].replace(directory, top)} for info in live_infos]
    assert fs.ls(top) == expected == [fs.info(info["name"]) for info in expected]
    assert fs.glob(f"{top}/**/*.nc") == [f"{resolved}/a.nc", f"{resolved}/sub/b.nc"]
    assert fs.cat(f"{top}/link") == b"second" and fs.modified(top)
    assert not any(fs.exists(path) for path in (f"{top}/c", f"{top}/a.nc/c", f"{directory}@x/a.nc"))
    fs.get(f"{top}/sub", str(tmp_path / "copy"), recursive=True)
    assert (tmp_path / "copy/b.nc").read_bytes() == b"second"
    with pytest.raises(piecelog.InvalidArgumentError, match="read-only"):
        fs.pipe(f"{directory}@step-1/a.nc", b"other")


def test_a_mapping_does_not_take_the_end_of_its_tag_for_a_missing_key(client, fs, directory):
    """Zarr would return the fill value for the chunk of such a key."""
    write_step(client, directory, 1)
    mappings = [
        fs.get_mapper(top) for top in (f"{directory}@step-1", client.open_tree(directory).path)
    ]
    assert all(mapping["tile-0"] == b"0001" and mapping.get("x") is None for mapping in mappings)
    client.remove_directory_tag(directory, "step-1")
    for mapping in mappings:
        with pytest.raises(piecelog.VersionExpiredError):
            mapping.get("tile-0")
        with pytest.raises(piecelog.VersionExpiredError):
            mapping.__contains__("tile-0")
