"""Symbolic links, and the tools that copy a directory with all of its attributes."""

import errno
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest


def describe_entry(path):
    status = path.lstat()
    content = os.readlink(path) if path.is_symlink() else path.is_file() and path.read_bytes()
    size = None if content is False else status.st_size
    return status.st_mode, status.st_uid, status.st_gid, status.st_mtime, size, content


def describe_entries(root):
    return {path.relative_to(root): describe_entry(path) for path in [root, *root.rglob("*")]}


@pytest.fixture
def run_directory(tmp_path):
    root = tmp_path / "run"
    (root / "output").mkdir(parents=True)
    (root / "output/grid").write_bytes(os.urandom(2_000_000))
    (tmp_path / "table").write_text("local")
    for name, target in {
        "latest": "output/grid",
        "results": "output",
        "output/parent": "..",
        "dangling": "münchen/missing",
        "table": tmp_path / "table",
    }.items():
        (root / name).symlink_to(target)
    for index, path in enumerate([root, *root.rglob("*")]):
        if os.geteuid() == 0:
            os.lchown(path, 1000 + index, 2000 + index)
        os.utime(path, (index, 1_000_000 + index), follow_symlinks=False)
    (root / "output").chmod(0o2750)
    (root / "output/grid").chmod(0o440)
    return root


@pytest.mark.parametrize(
    "command", ['cp -a run "$0"', 'rsync -a run "$0"', 'tar c run | tar xp -C "$0"']
)
def test_copy_of_a_run_directory_keeps_all_attributes(paths, run_directory, command):
    arguments = ["sh", "-c", command, paths[0].parent]
    result = subprocess.run(arguments, cwd=run_directory.parent, capture_output=True, check=False)
    assert (result.returncode, result.stderr) == (0, b"")
    copy = paths[1].with_name("run")
    assert describe_entries(copy) == describe_entries(run_directory)
    assert (copy / "results/parent/latest").read_bytes() == (run_directory / "latest").read_bytes()
    assert (copy / "table").read_text() == "local"
    subprocess.run(["rm", "-rf", copy], check=True)
    assert os.listdir(copy.parent) == ["grid"]


def test_link_that_is_replaced_by_renames_always_resolves(path, client, directory):
    def publish_link(index):
        client.create(f"{directory}/{index}/step").write(0, str(index).encode())
        client.create_symlink(str(index), f"{directory}/next")
        client.rename(f"{directory}/next", f"{directory}/latest", replace=True)
        published_indexes.append(index)

    published_indexes = []
    publish_link(0)
    with ThreadPoolExecutor(1) as executor:
        publisher = executor.submit(lambda: [publish_link(index) for index in range(1, 100)])
        while not publisher.done():
            min_index = published_indexes[-1]
            assert int((path.parent / "latest/step").read_text()) >= min_index
            assert int(os.readlink(path.parent / "latest")) >= min_index
            assert (path.parent / "latest").is_symlink()
        publisher.result()


def test_limits_of_links(path):
    link = path.with_name("link")
    link.symlink_to("x" * 4095)
    assert os.readlink(link) == "x" * 4095
    link.unlink()
    with pytest.raises(OSError) as error:
        os.symlink(b"\xff", link)
    assert error.value.errno == errno.EILSEQ
    link.symlink_to("link")
    with pytest.raises(OSError) as error:
        link.read_bytes()
    assert error.value.errno == errno.ELOOP
