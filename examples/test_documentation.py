"""The introductory examples run as written, the documented commands exist, and links resolve."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
MANUAL = [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md"))]


def find_example(page, prefix):
    blocks = re.findall(r"^```\w*\n(.*?)^```", (ROOT / page).read_text(), re.DOTALL | re.MULTILINE)
    return next(block for block in blocks if block.startswith(prefix))


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def test_shell_example(private_cluster):
    command = ["sh", "-ec", find_example("README.md", "piecelog create")]
    output = subprocess.check_output(command, env=private_cluster.get_environment(), text=True)
    assert output.endswith("1\n2\nfirst draft\n")


@pytest.mark.parametrize("page", ["README.md", "docs/guide/python.md"])
def test_python_example(private_cluster, page):
    script = find_example(page, "import ") + "assert snapshot.version == version == 1"
    subprocess.run(
        [sys.executable, "-c", script], env=private_cluster.get_environment(), check=True
    )


@pytest.mark.parametrize("page", MANUAL, ids=lambda page: page.stem)
def test_commands_and_options_exist(page):
    text = page.read_text().replace("\\\n", "")
    parts = text.split("```")
    assert len(parts) % 2 == 1, "a code block is not closed"
    code = parts[1::2] + re.findall(r"`([^`]+)`", "".join(parts[::2]))
    pattern = r"(?:^ *|[|&] |\()piecelog ([a-z][a-z-]*)( [a-z][a-z-]*(?= |$))?([^|#&\n]*)"
    for command, word, rest in re.findall(pattern, "\n".join(code), re.MULTILINE):
        usage = subprocess.check_output(["piecelog", "help", command], text=True)
        if word and "Commands:" in usage:
            usage = subprocess.check_output(["piecelog", "help", command, word.strip()], text=True)
        for option in re.findall(r" (--[a-z-]+)", rest):
            assert re.search(f"{option}[ \n]", usage), (command, word, option)


def test_links_resolve():
    patterns = ["*.md", "docs/**/*.md", "journal/**/*.md"]
    patterns += [f"{directory}/*/README.md" for directory in ["bindings", "crates", "scripts"]]
    for page in [page for pattern in patterns for page in ROOT.glob(pattern)]:
        for path, anchor in re.findall(r"\]\(([^):#]*)(?:#([^)]*))?\)", page.read_text()):
            target = page.parent / path if path else page
            assert target.exists(), (page, path)
            assert not anchor or anchor in list_anchors(target), (page, path, anchor)
