"""What fsspec derives from a path, with and without a selector."""

import gzip

import fsspec
from cluster_fixtures import wait_until

import piecelog.filesystem


def test_version_of_a_path_exists_while_it_is_replaced(fs, republished_path):
    for _ in range(100):
        assert fs.info(f"{republished_path}@1")["mtime"] is not None


def test_info_describes_its_pinned_version_after_a_replacement(fs, client, file, monkeypatch):
    def pin_and_replace(self, path):
        monkeypatch.undo()
        snapshot = fs._pin_path(path)
        client.rename(new_file.path, file.path, replace=True)
        return snapshot

    file.write(0, b"old")
    new_file = file.clone(f"{file.path}.new")
    expected = fs.info(f"{file.path}@1")
    with fs.open(file.path) as reader:
        monkeypatch.setattr(piecelog.filesystem.PiecelogFileSystem, "_pin_path", pin_and_replace)
        assert fs.info(f"{file.path}@1") == expected and expected["mtime"] is not None
        assert fs.info(f"{file.path}@1")["id"] == new_file.id
        assert reader.info()["id"] == file.id


def test_info_describes_no_version_from_after_a_rename(fs, client, file, monkeypatch):
    def open_and_replace(self, path):
        monkeypatch.undo()
        opened_file = self.open(path)
        client.rename(path, f"{path}.old")
        client.rename(new_file.path, path)
        file.write(0, b"retired")
        return opened_file

    file.write(0, b"old")
    new_file = file.clone(f"{file.path}.new")
    monkeypatch.setattr(piecelog.Client, "open", open_and_replace)
    info = fs.info(file.path)
    assert (info["id"], info["size"]) == (new_file.id, 3)


def test_selector_is_not_part_of_the_name(fs, directory):
    path = f"{directory}/{'a' * 252}.gz"
    fs.pipe_file(path, gzip.compress(b"data"))
    assert fs.ls(f"{path}@1")[0]["version"] == 1
    with fs.open(f"{path}@1", compression="infer") as reader:
        assert reader.read() == b"data"


def test_fsspec_open_infers_the_compression_despite_a_selector(cluster, fs, directory):
    fs.pipe_file(f"{directory}/table.gz", gzip.compress(b"data"))
    url = f"piecelog://{directory}/table.gz@1"
    with fsspec.open(url, compression="infer", config=str(cluster.config)) as reader:
        assert reader.read() == b"data"
    options = {"compression": "infer", "piecelog": {"config": str(cluster.config)}}
    with fsspec.open(f"simplecache::{url}", "r", **options) as reader:
        assert reader.read() == "data"


def test_directory_has_a_modification_time(fs, file, directory):
    def change_directory():
        fs.touch(f"{directory}/new")
        fs.rm(f"{directory}/new")
        return fs.modified(directory)

    initial_time = fs.modified(directory)
    wait_until(lambda: change_directory() > initial_time)


def test_literal_name_does_not_hide_the_versions_that_a_pattern_matches(fs, file, directory):
    file.add_tag("step-3")
    fs.touch(f"{directory}/copy@step-3")
    assert fs.glob(f"{directory}/*@step-3") == [f"{directory}/copy@step-3", f"{file.path}@step-3"]
    fs.rm(f"{directory}/*@step-3")
    assert fs.find(directory) == [file.path]


def test_pattern_adds_no_selector_to_a_name_that_it_matches(fs, file, directory):
    name = f"{directory}/wind@0"
    fs.touch(name)
    assert fs.glob(f"{directory}/w*@0") == fs.glob(f"{directory}/*[@]0") == [name]
    assert fs.glob(f"{directory}/*@0") == [f"{file.path}@0", name]
