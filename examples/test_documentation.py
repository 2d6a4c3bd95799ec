"""The introductory examples run as written, and the links between pages resolve."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
SOURCE_DIRECTORIES = "benchmarks bindings crates deploy docs examples journal scripts testing"


def find_example(page, prefix):
    blocks = re.findall(r"^```\w*\n(.*?)^```", (ROOT / page).read_text(), re.DOTALL | re.MULTILINE)
    return next(block for block in blocks if block.startswith(prefix))


def list_source_files(*suffixes):
    paths = [path for name in SOURCE_DIRECTORIES.split() for path in (ROOT / name).rglob("*")]
    return [path for path in [*ROOT.iterdir(), *paths] if path.suffix in suffixes]


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def test_shell_example(private_cluster):
    command = ["sh", "-ec", find_example("README.md", "piecelog create")]
    output = subprocess.check_output(command, env=private_cluster.get_environment(), text=True)
    assert output.endswith("1\n2\nfirst draft\n")


def test_command_line_example(private_cluster, tmp_path):
    (tmp_path / "grid.nc").write_bytes(bytes(4096))
    command = ["sh", "-ec", find_example("docs/use/cli.md", "piecelog put")]
    subprocess.run(command, env=private_cluster.get_environment(), cwd=tmp_path, check=True)
    assert (tmp_path / "step.nc").read_bytes() == bytes(4096) + b"new"


@pytest.mark.parametrize("page", ["README.md", "docs/use/python.md"])
def test_python_example(private_cluster, page):
    script = find_example(page, "import ") + "assert snapshot.version == version == 1"
    subprocess.run(
        [sys.executable, "-c", script], env=private_cluster.get_environment(), check=True
    )


def test_links_resolve():
    for page in list_source_files(".md"):
        for path, anchor in re.findall(r"\]\(([^):#]*)(?:#([^)]*))?\)", page.read_text()):
            target = page.parent / path if path else page
            assert target.exists(), (page, path)
            assert not anchor or anchor in list_anchors(target), (page, path, anchor)


def test_pages_that_the_code_cites_exist():
    for source in list_source_files(".rs", ".py", ".toml", ".yml", ".js", ".md"):
        for path in re.findall(r"(?<![\w/])(?:docs|journal)/[\w/-]+\.md", source.read_text()):
            assert (ROOT / path).exists(), (source, path)


def test_readme_links_every_page_of_the_manual():
    readme = (ROOT / "README.md").read_text()
    for part in ["concepts", "use", "operation", "internals"]:
        for page in (ROOT / "docs" / part).glob("*.md"):
            assert f"({page.relative_to(ROOT)})" in readme
