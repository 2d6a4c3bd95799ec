#!/usr/bin/env python3
"""Checks that the simulation, the fault runner or a test detects each bug in planted-bugs.toml.

A bug counts as detected if a seed shows its symptom with the bug and passes without it. The bugs of
the interfaces need /dev/fuse, and fsspec in the `python3` on PATH.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
SOURCE_COPY = REPOSITORY / "target" / "planted-bugs"
BUILD_DIRECTORY = SOURCE_COPY / "target" / "debug"
PYTHON_DIRECTORY = SOURCE_COPY / "bindings" / "python"


@dataclass(frozen=True)
class Edit:
    file: str
    correct: str
    planted: str

    def apply_to(self, source: str) -> str:
        if (match_count := source.count(self.correct)) != 1:
            sys.exit(f"{self.correct!r} occurs {match_count} times in {self.file}")
        return source.replace(self.correct, self.planted)


@dataclass(frozen=True)
class Bug:
    name: str
    edits: list[Edit]
    episode: str | None = None
    interface: str | None = None
    test: str | None = None
    symptom: str | None = None


def parse_bug(name: str, fields: dict[str, Any]) -> Bug:
    edits = [Edit(fields.pop("file"), fields.pop("correct"), fields.pop("planted"))]
    edits += [Edit(**edit) for edit in fields.pop("further_edits", [])]
    return Bug(name, edits, **fields)


def load_bugs() -> dict[str, Bug]:
    tables = [
        tomllib.loads(path.read_text()) for path in REPOSITORY.glob("crates/*/planted-bugs.toml")
    ]
    return {name: parse_bug(name, fields) for table in tables for name, fields in table.items()}


def build_packages(*names: str) -> None:
    command = ["cargo", "build", "--quiet", *(f"--package=piecelog-{name}" for name in names)]
    result = subprocess.run(command, cwd=SOURCE_COPY, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        sys.exit(result.stderr)


def build_simulator() -> Path:
    build_packages("sim")
    return BUILD_DIRECTORY / "piecelog-sim"


@cache
def build_correct_simulator() -> Path:
    return Path(shutil.copy(build_simulator(), BUILD_DIRECTORY / "correct-sim"))


def find_failures(simulator: Path, bug: Bug, options: list[str]) -> list[tuple[str, str]]:
    """Returns the seed and the first line of each failure."""
    episode_options = ["--episode", bug.episode] if bug.episode else []
    command = [str(simulator), *episode_options, *options]
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    return re.findall(r"^seed (\d+) failed: (.*)", output, re.MULTILINE)


def find_violations(interface: str) -> list[str]:
    """Builds the source copy, and returns the violations in a short run with faults."""
    build_packages("cli", "faults", "python")
    shutil.copy(
        BUILD_DIRECTORY / "libpiecelog_python.so", PYTHON_DIRECTORY / "piecelog/_native.abi3.so"
    )
    command = [str(BUILD_DIRECTORY / "piecelog-faults"), "run", "--interfaces", interface]
    command += ["--faults", "kill,cut-off,pause", "--max-fault-duration", "6s", "--rate", "50"]
    # The cut-off of one round may be too short, or may find its gateways stopped.
    command += ["--rounds", "3"]
    environment = {**os.environ, "PYTHONPATH": str(PYTHON_DIRECTORY)}
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    _, separator, report = result.stdout.partition("\nviolations: ")
    if not separator:
        sys.exit(result.stderr)
    return [line.strip() for line in report.splitlines()[1:]]


@cache
def check_correct_interface(interface: str) -> None:
    if violations := find_violations(interface):
        sys.exit(f"{interface} violates a promise without a planted bug: {violations[0]}")


def run_test(test: str, symptom: str | None = None) -> str | None:
    """Runs `test`, a package and a test name, and returns the line that reports its failure.

    With a `symptom`, that is the first line with this text. A failed assertion can abort the test
    process before it reports a result.
    """
    command = ["cargo", "test", "--tests", "--package", *test.split(), "--", "--nocapture"]
    result = subprocess.run(command, cwd=SOURCE_COPY, capture_output=True, text=True, check=False)
    if result.returncode == 0:
        return None
    if "error: test failed" not in result.stderr:
        sys.exit(result.stderr)
    lines = (result.stderr + result.stdout).splitlines()
    return next((line for line in lines if (symptom or "... FAILED") in line), None)


@contextmanager
def plant_bug(bug: Bug) -> Iterator[None]:
    sources = {edit.file: (SOURCE_COPY / edit.file).read_text() for edit in bug.edits}
    for edit in bug.edits:
        path = SOURCE_COPY / edit.file
        path.write_text(edit.apply_to(path.read_text()))
    yield
    for file, source in sources.items():
        (SOURCE_COPY / file).write_text(source)


def find_symptom(bug: Bug, seed_count: int) -> str | None:
    if bug.test:
        if failure := run_test(bug.test):
            sys.exit(f"without a planted bug: {failure}")
        with plant_bug(bug):
            return run_test(bug.test, bug.symptom)
    symptom = bug.symptom or "the history violates"
    if bug.interface:
        check_correct_interface(bug.interface)
        with plant_bug(bug):
            return next((line for line in find_violations(bug.interface) if symptom in line), None)
    correct_simulator = build_correct_simulator()
    with plant_bug(bug):
        options = ["--count", str(seed_count), "--max-failures", "5"]
        failures = find_failures(build_simulator(), bug, options)
    for seed, message in failures:
        if symptom in message and not find_failures(correct_simulator, bug, ["--seed", seed]):
            return f"seed {seed}: {message}"
    return None


def detect_bug(bug: Bug, seed_count: int) -> bool:
    symptom = find_symptom(bug, seed_count)
    print(f"{bug.name}:", f"detected by {symptom[:160]}" if symptom else "NOT DETECTED", flush=True)
    return symptom is not None


def main() -> None:
    bugs = load_bugs()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bug", action="append", choices=bugs, help="default: all")
    parser.add_argument("--count", type=int, default=3000, help="the most seeds for each bug")
    parser.add_argument("--dry-run", action="store_true", help="only check that the bugs apply")
    arguments = parser.parse_args()
    selected = [bugs[name] for name in arguments.bug or bugs]
    for bug in selected:
        for edit in bug.edits:
            edit.apply_to((REPOSITORY / edit.file).read_text())
    if arguments.dry_run:
        return

    ignored = shutil.ignore_patterns(".git", ".venv", "target")
    shutil.copytree(
        REPOSITORY, SOURCE_COPY, ignore=ignored, copy_function=shutil.copy, dirs_exist_ok=True
    )
    results = [detect_bug(bug, arguments.count) for bug in selected]
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
