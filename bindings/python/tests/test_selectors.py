"""Selectors and links in `Tree` and in fsspec's operations on several paths."""

import pickle

import pytest

import piecelog


@pytest.fixture
def run(fs, client, directory):
    """A directory with the files `0` and `1`, to which the link `current` leads."""
    fs.pipe({f"{directory}/run/0": b"new", f"{directory}/run/1": b"old"})
    client.create_symbolic_link("run", f"{directory}/current")
    return f"{directory}/run"


@pytest.mark.parametrize("method", ["mv", "copy"])
@pytest.mark.parametrize(
    "targets", [["current/1", "current/2"], ["run/2", "current/2"], ["outer/1", "run/2"]]
)
def test_a_link_hides_no_conflict(fs, client, directory, run, method, targets):
    client.create_symbolic_link("./current/", f"{directory}/outer")
    with pytest.raises(piecelog.InvalidArgumentError, match="overlaps"):
        getattr(fs, method)([f"{run}/0", f"{run}/1"], [f"{directory}/{path}" for path in targets])
    assert fs.cat(f"{run}/*") == {f"{run}/0": b"new", f"{run}/1": b"old"}


def test_a_move_through_a_link_without_a_conflict_succeeds(fs, directory, run):
    fs.mv([f"{run}/1", f"{run}/0"], [f"{directory}/current/2", f"{directory}/current/1"])
    assert fs.cat(f"{run}/*") == {f"{run}/1": b"new", f"{run}/2": b"old"}


@pytest.mark.parametrize("is_hard_link", [False, True])
def test_a_copy_knows_the_other_names_of_a_file(fs, client, directory, run, is_hard_link):
    alias = f"{directory}/alias"
    if is_hard_link:
        client.create_hard_link(f"{run}/1", alias)
    else:
        client.create_symbolic_link("run/1", alias)
    with pytest.raises(piecelog.InvalidArgumentError, match="overlaps a target"):
        fs.copy([f"{run}/0", f"{run}/1"], [alias, f"{run}/2"])
    assert fs.cat_file(alias) == b"old"
    fs.copy([f"{run}/0", f"{directory}/current/0"], [alias, f"{run}/1"])
    assert fs.cat_file(alias) == b"new"


def test_put_and_get_refuse_two_names_of_one_target(fs, directory, run, tmp_path):
    (tmp_path / "link").symlink_to(".")
    with pytest.raises(piecelog.InvalidArgumentError, match="overlaps"):
        fs.get([f"{run}/0", f"{run}/1"], [tmp_path / "0", tmp_path / "link/0"])
    fs.get([f"{run}/0", f"{run}/1"], [tmp_path / "0", tmp_path / "link/1"])
    with pytest.raises(piecelog.InvalidArgumentError, match="overlaps"):
        fs.put([tmp_path / "0", tmp_path / "1"], [f"{run}/2", f"{directory}/current/2"])


def test_a_recursive_copy_reports_a_dangling_target(fs, client, directory, run):
    client.create_symbolic_link("absent", f"{directory}/target/0")
    with pytest.raises(FileNotFoundError):
        fs.copy(f"{run}/", f"{directory}/target", recursive=True)


@pytest.mark.parametrize("is_copy", [False, True])
@pytest.mark.parametrize("name", ["run@step/0", "run@step/2", "run@step", "dangling", "dangling/2"])
def test_a_transaction_with_an_invalid_target_publishes_nothing(
    fs, client, directory, run, name, is_copy
):
    client.add_directory_tag(run, "step")
    client.create_symbolic_link("absent", f"{directory}/dangling")
    with pytest.raises(piecelog.Error), fs.transaction:
        fs.pipe_file(f"{directory}/output/first", b"data")
        if is_copy:
            fs.cp_file(f"{run}/1", f"{directory}/{name}")
        else:
            fs.pipe_file(f"{directory}/{name}", b"data")
    assert fs.find(f"{directory}/output") == []


def test_a_tree_keeps_its_tag_when_its_path_changes(fs, client, directory, run):
    version = client.add_directory_tag(run, "step")
    tree = client.open_tree(f"{directory}/current")
    assert tree.path == f"{run}@{version}"
    fs.pipe_file(f"{directory}/moved@{version}/0", b"sibling")
    client.rename(run, f"{directory}/moved")
    tree = pickle.loads(pickle.dumps(tree))
    assert (tree.pin("0").read(0, 9), tree.stat("0").size, len(tree.list())) == (b"new", 3, 2)
    assert tree.diff() == []
    with pytest.raises(piecelog.VersionExpiredError):
        fs.cat_file(f"{tree.path}/0")
    assert fs.cat_file(fs.glob(f"{directory}/moved@s*/*")[0]) == b"new"


@pytest.mark.parametrize("target", ["../static", "/static", "link"])
def test_a_link_that_a_tag_cannot_follow_is_not_absent(fs, client, directory, run, target):
    client.create_symbolic_link(target, f"{run}/link")
    client.add_directory_tag(run, "step")
    assert fs.info(f"{run}@step/link")["islink"]
    for method in fs.cat_file, fs.exists, fs.ls:
        with pytest.raises(piecelog.InvalidArgumentError):
            method(f"{run}@step/link/chunk")
    with pytest.raises(piecelog.InvalidArgumentError):
        fs.copy(f"{run}@step", f"{directory}/copy", recursive=True)


def test_a_link_to_a_tag_is_listed_and_copied(fs, client, directory, run):
    client.add_directory_tag(run, "step")
    fs.rm(f"{run}/1")
    client.create_symbolic_link("run@s*", link := f"{directory}/published")
    assert fs.isdir(link)
    assert [(info["name"], info["size"]) for info in fs.ls(link)] == [
        (f"{link}/0", 3),
        (f"{link}/1", 3),
    ]
    fs.copy(link, f"{directory}/copy", recursive=True)
    assert fs.cat_file(f"{directory}/copy/1") == b"old"


@pytest.mark.parametrize(
    "pattern", ["member*@step/grid", "member[12]@step/g*", "member?@step/**/grid"]
)
def test_glob_matches_below_each_tagged_directory(fs, client, directory, pattern):
    for index in 1, 2, 3:
        fs.pipe_file(f"{directory}/member{index}/grid", b"data")
    for index in 1, 2:
        client.add_directory_tag(f"{directory}/member{index}", "step")
        fs.rm(f"{directory}/member{index}/grid")
    expected = [f"{directory}/member{index}@step/grid" for index in (1, 2)]
    assert fs.glob(f"{directory}/{pattern}") == expected


def test_a_tree_that_format_version_4_has_pickled_is_read(client, directory):
    client.create(f"{directory}/grid").write(0, b"data")
    client.add_directory_tag(directory, "step")
    expected, old_tree = client.open_tree(directory, "step"), object.__new__(piecelog.Tree)
    vars(old_tree).update(client=client, directory=directory, name="step", version=expected.version)
    tree = pickle.loads(pickle.dumps(old_tree))
    assert (tree.path, tree.pin("grid").read(0, 4)) == (expected.path, b"data")


def test_a_dangling_link_hides_no_conflict(fs, client, run):
    client.create_symbolic_link("new", f"{run}/link")
    with pytest.raises(piecelog.InvalidArgumentError, match="overlaps"):
        fs.copy([f"{run}/0", f"{run}/1"], [f"{run}/new", f"{run}/link"])
    assert not fs.exists(f"{run}/new")


@pytest.mark.parametrize("recursive", [False, True])
def test_a_link_to_an_ended_tag_is_moved_and_replaced(fs, client, directory, run, recursive):
    client.add_directory_tag(run, "step")
    links, other = f"{directory}/links", f"{directory}/other"
    for path in f"{links}/first", f"{links}/second", f"{other}/third":
        client.create_symbolic_link("../run@step", path)
    client.remove_directory_tag(run, "step")
    fs.mv(f"{links}/first", f"{links}/moved", recursive=recursive)
    fs.mv([f"{links}/moved"], [f"{links}/listed"], recursive=recursive)
    fs.mv(f"{links}/listed", f"{links}/second", recursive=recursive)
    fs.mv([links], [other], recursive=True)
    assert fs.ls(other, detail=False) == [f"{other}/second", f"{other}/third"]
    assert client.read_link(f"{other}/second") == "../run@step"
    with pytest.raises(piecelog.VersionExpiredError):
        fs.mv(f"{run}@step/0", f"{directory}/file", recursive=recursive)


@pytest.mark.parametrize("target", ["base@step/0", "base/0@1"])
def test_a_link_to_a_selector_is_not_absent_within_a_tag(fs, client, directory, run, target):
    fs.pipe_file(f"{run}/base/0", b"data")
    client.add_directory_tag(f"{run}/base", "step")
    client.create_symbolic_link(target, f"{run}/link")
    client.create_symbolic_link("base", f"{run}/parent")
    client.add_directory_tag(run, "final")
    assert fs.cat_file(f"{run}/link") == b"data"
    with pytest.raises(piecelog.InvalidArgumentError):
        fs.cat_file(f"{run}@final/link")
    with pytest.raises(piecelog.InvalidArgumentError):
        fs.copy(f"{run}@final", f"{directory}/copy", recursive=True)
    assert not fs.exists(f"{run}@final/parent/user@host")


@pytest.mark.parametrize("parent", ["", "/base"])
def test_a_restore_creates_an_entry_that_is_named_like_a_selector(fs, client, run, parent):
    entry = f"{run}{parent}/@daily"
    fs.pipe_file(f"{entry}/job", b"data")
    for path in {run + parent, run}:
        client.add_directory_tag(path, "daily")
    client.remove_tree(entry)
    client.open_tree(run).restore()
    assert fs.cat_file(f"{entry}/job") == b"data"


@pytest.mark.xfail(strict=True, reason="only a path with a selector is checked for former tags")
def test_a_removed_link_to_a_tag_is_not_absent(fs, client, directory, run):
    client.add_directory_tag(run, "step")
    client.create_symbolic_link("run@step", link := f"{directory}/published")
    client.remove(link)
    with pytest.raises(piecelog.VersionExpiredError):
        fs.cat_file(f"{link}/0")


@pytest.mark.parametrize("kind", ["file", "link"])
def test_the_trash_restores_an_entry_that_is_named_like_a_selector(fs, client, run, kind):
    client.set_trash_policy(run, retention=3600, all_files=True)
    entry = f"{run}/@daily"
    if kind == "file":
        fs.pipe_file(entry, b"new")
    else:
        client.create_symbolic_link("0", entry)
    client.add_directory_tag(run, "daily")
    client.remove(entry)
    assert client.restore_from_trash(entry) == [entry]
    assert fs.cat_file(entry) == b"new"


@pytest.mark.xfail(
    strict=True,
    raises=piecelog.VersionNotFoundError,
    reason="a missing `@NAME` is a selector in any directory with tags",
)
def test_a_missing_name_with_a_leading_at_sign_is_not_found(fs, client, run):
    client.add_directory_tag(run, "step")
    with pytest.raises(FileNotFoundError):
        fs.cat_file(f"{run}/@types/index")
