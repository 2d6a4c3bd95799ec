"""The fsspec methods that take patterns, lists and selectors."""

import fsspec
import pytest

import piecelog


def create_files(fs, directory, *names):
    """Each file contains its own name."""
    fs.pipe({f"{directory}/{name}": name.encode() for name in names})


def read_tree(fs, directory):
    return {path[len(directory) + 1 :]: fs.read_text(path) for path in fs.find(directory)}


def join_paths(directory, names):
    if isinstance(names, str):
        return f"{directory}/{names}"
    return [f"{directory}/{name}" for name in names]


@pytest.mark.parametrize(
    ("source", "target", "options", "expected"),
    [
        ("*", "archive/", {"recursive": True}, {"archive/a": "a", "archive/d/b": "d/b"}),
        ("*", "old/", {"recursive": True}, {"old/a": "a", "old/b": "old/b"}),
        ("*", "archive/", {}, {"archive/a": "a", "d/b": "d/b"}),
        (
            "**/*.nc",
            "old/",
            {},
            {"old/a.nc": "a.nc", "old/d/b.nc": "d/b.nc", "old/c.nc": "old/c.nc"},
        ),
        ("d/**", "e", {"recursive": True}, {"e/a": "d/a", "e/s/b": "d/s/b"}),
        (["a", "b"], "archive/", {"recursive": True}, {"archive/a/x": "a/x", "archive/b/x": "b/x"}),
        (["b", "a", "same"], ["c", "b", "same"], {}, {"c": "b", "b": "a", "same": "same"}),
        ("d/", "e", {"recursive": True}, {"e/s/a": "d/s/a", "e/s/b": "e/s/b"}),
        ("d", "e", {"recursive": True, "maxdepth": 1}, {"e/a": "d/a", "d/s/b": "d/s/b"}),
        ("a[1]", "b", {}, {"b": "a[1]", "a1": "a1"}),
        ("a?", "b", {}, {"b": "a?", "a1": "a1"}),
        ("d[1]/*", "e/", {}, {"e/a": "d[1]/a", "d1/b": "d1/b"}),
    ],
)
def test_move_renames_exactly_its_sources(fs, directory, source, target, options, expected):
    create_files(fs, directory, *expected.values())
    for path in fs.find(directory):
        fs.client.open(path).add_tag("keep")
    fs.mv(join_paths(directory, source), join_paths(directory, target), **options)
    assert read_tree(fs, directory) == expected
    assert all(fs.exists(f"{directory}/{name}@keep") for name in expected)


@pytest.mark.parametrize("method", ["mv", "copy"])
@pytest.mark.parametrize(
    ("source", "target"),
    [
        (["a/x", "b/x"], "archive/"),
        (["a/x", "b/x"], ["b/x", "a/x"]),
        (["a/x", "b/x"], ["b/x", "c"]),
        (["a", "b/x"], ["c", "c/x"]),
        (["a/x", "b/x"], ["c"]),
    ],
)
def test_conflicting_targets_are_refused_before_any_change(fs, directory, method, source, target):
    create_files(fs, directory, "a/x", "b/x")
    with pytest.raises(piecelog.InvalidArgumentError):
        getattr(fs, method)(join_paths(directory, source), join_paths(directory, target), True)
    assert read_tree(fs, directory) == {"a/x": "a/x", "b/x": "b/x"}


@pytest.mark.parametrize("source", ["inbox/*", "inbox/"])
def test_move_keeps_a_file_that_is_created_after_its_listing(fs, directory, monkeypatch, source):
    def list_and_create(*arguments, **options):
        monkeypatch.undo()
        entries = fs.ls(*arguments, **options)
        create_files(fs, directory, "inbox/new")
        return entries

    create_files(fs, directory, "inbox/old")
    fs.mkdir(f"{directory}/done")
    monkeypatch.setattr(fs, "ls", list_and_create)
    fs.mv(f"{directory}/{source}", f"{directory}/done/", recursive=True)
    assert read_tree(fs, directory) == {"done/old": "inbox/old", "inbox/new": "inbox/new"}


def test_move_in_a_discarded_transaction_loses_nothing(fs, directory):
    create_files(fs, directory, "inbox/a", "done/a")
    with pytest.raises(ValueError, match="cannot undo"), fs.transaction:
        fs.mv(f"{directory}/inbox/*", f"{directory}/done/")
    assert read_tree(fs, directory) == {"done/a": "done/a", "inbox/a": "inbox/a"}


def test_brackets_never_remove_or_move_a_sibling(fs, directory):
    create_files(fs, directory, "run1/x", "run1/y", "run[1]/x")
    path = f"{directory}/run[1]"
    with pytest.raises(FileNotFoundError):
        fs.rm(f"{path}/y")
    fs.rm(path, recursive=True)
    for argument in (path, f"{path}/*", [f"{path}/x"]):
        with pytest.raises(FileNotFoundError):
            fs.rm(argument, recursive=True)
        with pytest.raises(FileNotFoundError):
            fs.mv(argument, f"{directory}/archive/", recursive=True)
    fs.get_mapper(path).clear()
    assert list(read_tree(fs, directory)) == ["run1/x", "run1/y"]
    fs.rm(fs.glob(f"{directory}/run[0-9]/x"))
    assert list(read_tree(fs, directory)) == ["run1/y"]


def test_existing_name_with_brackets_is_read_and_copied(fs, directory, tmp_path):
    create_files(fs, directory, "run1/x", "run1/y", "run[1]/x")
    path = f"{directory}/run[1]"
    assert fs.cat(f"{path}/x") == b"run[1]/x"
    assert fs.glob(f"{path}/*") == [f"{path}/x"]
    assert fs.get_mapper(path).get("y") is None
    fs.get([path, f"{directory}/run1"], tmp_path, recursive=True)
    fs.put(tmp_path / "run[1]", f"{directory}/uploaded", recursive=True)
    fs.copy(path, f"{directory}/copied", recursive=True)
    for name in ("uploaded", "copied"):
        assert read_tree(fs, f"{directory}/{name}") == {"x": "run[1]/x"}


def test_removal_selects_only_what_it_names(fs, directory):
    create_files(fs, directory, "a", "d/b")
    fs.client.open(f"{directory}/a").add_tag("step-1")
    for selector in ("1", "step-*"):
        with pytest.raises(FileNotFoundError):
            fs.rm(f"{directory}/a@{selector}", recursive=True)
    with pytest.raises(piecelog.InvalidArgumentError, match="root directory"):
        fs.rm("", recursive=True)
    with pytest.raises(piecelog.DirectoryNotEmptyError):
        fs.rm(f"{directory}/d")
    with pytest.raises(NotADirectoryError):
        fs.rmdir(f"{directory}/a")
    fs.rm(f"{directory}/*/", recursive=True)
    assert read_tree(fs, directory) == {"a": "a"}


def test_rmdir_keeps_an_unfinished_write(fs, directory):
    with fs.open(f"{directory}/new", "w") as writer:
        writer.write("data")
        with pytest.raises(piecelog.DirectoryNotEmptyError):
            fs.rmdir(directory)
    assert read_tree(fs, directory) == {"new": "data"}


def test_touch_without_truncate_keeps_the_content(fs, directory):
    create_files(fs, directory, "old")
    for name in ("old", "new"):
        fs.touch(f"{directory}/{name}", truncate=False)
    assert read_tree(fs, directory) == {"old": "old", "new": ""}


@pytest.mark.parametrize("selector", ["1", "step-1", "step-*"])
def test_every_reading_method_resolves_a_selector(cluster, fs, file, directory, tmp_path, selector):
    file.write(0, b"one")
    file.add_tag("step-1")
    expected_time = fs.modified(file.path)
    file.write(0, b"three")
    path = f"{file.path}@{selector}"
    assert (fs.cat(path), fs.cat([path]), fs.du(path)) == (b"one", {path: b"one"}, 3)
    assert fs.glob(path) == fs.find(path) == fs.ls(path, detail=False) == [path]
    assert fs.glob(f"{directory}/*@{selector}") == [path]
    assert fs.modified(path) == expected_time
    with fsspec.open_files(f"piecelog://{path}", config=str(cluster.config)) as [reader]:
        assert reader.read() == b"one"
    fs.get(path, tmp_path / "copy")
    fs.copy(path, f"{directory}/copy")
    assert (tmp_path / "copy").read_bytes() == fs.cat(f"{directory}/copy") == b"one"


@pytest.mark.parametrize("name", ["icon@2x.png", "grid@9", "grid@", "grid@" + "9" * 30, "grid@a b"])
def test_missing_name_with_an_at_sign_can_be_created(fs, directory, name):
    create_files(fs, directory, "icon/a", "grid")
    for method in (fs.info, fs.open):
        with pytest.raises(FileNotFoundError):
            method(f"{directory}/{name}")
    create_files(fs, directory, name)
    assert read_tree(fs, directory)[name] == name


def test_selector_does_not_apply_to_a_written_path(fs, file):
    file.write(0, b"one")
    with pytest.raises(KeyError), fs.open(f"{file.path}@1", "xb"):
        raise KeyError
    assert fs.cat(f"{file.path}@1") == b"one"
