#!/usr/bin/env python3
"""Checks that the simulation detects each bug in crates/sim/planted-bugs.toml.

A bug counts as detected if a seed shows its symptom with the bug and passes without it.
"""

import argparse
import re
import shutil
import subprocess
import sys
import tomllib
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
SOURCE_COPY = REPOSITORY / "target" / "planted-bugs"


@dataclass(frozen=True)
class Bug:
    name: str
    file: str
    correct: str
    planted: str
    episode: str | None = None
    symptom: str = "the history violates"

    def apply_to(self, source: str) -> str:
        if (match_count := source.count(self.correct)) != 1:
            sys.exit(f"{self.name}: {self.correct!r} occurs {match_count} times in {self.file}")
        return source.replace(self.correct, self.planted)


def load_bugs() -> dict[str, Bug]:
    table = tomllib.loads((REPOSITORY / "crates/sim/planted-bugs.toml").read_text())
    return {name: Bug(name, **fields) for name, fields in table.items()}


def build_simulator() -> Path:
    command = ["cargo", "build", "--quiet", "--package", "piecelog-sim"]
    result = subprocess.run(command, cwd=SOURCE_COPY, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        sys.exit(result.stderr)
    return SOURCE_COPY / "target/debug/piecelog-sim"


def find_failures(simulator: Path, bug: Bug, options: list[str]) -> list[tuple[str, str]]:
    """Returns the seed and the first line of each failure."""
    episode_options = ["--episode", bug.episode] if bug.episode else []
    command = [str(simulator), *episode_options, *options]
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    return re.findall(r"^seed (\d+) failed: (.*)", output, re.MULTILINE)


def detect_bug(bug: Bug, correct_simulator: Path, seed_count: int) -> bool:
    path = SOURCE_COPY / bug.file
    source = path.read_text()
    path.write_text(bug.apply_to(source))
    failures = find_failures(
        build_simulator(), bug, ["--count", str(seed_count), "--max-failures", "5"]
    )
    path.write_text(source)
    for seed, message in failures:
        if bug.symptom in message and not find_failures(correct_simulator, bug, ["--seed", seed]):
            print(f"{bug.name}: detected by seed {seed}: {message[:120]}", flush=True)
            return True
    print(f"{bug.name}: NOT DETECTED", flush=True)
    return False


def main() -> None:
    bugs = load_bugs()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bug", action="append", choices=bugs, help="default: all")
    parser.add_argument("--count", type=int, default=3000, help="the most seeds for each bug")
    parser.add_argument("--dry-run", action="store_true", help="only check that the bugs apply")
    arguments = parser.parse_args()
    selected = [bugs[name] for name in arguments.bug or bugs]
    for bug in selected:
        bug.apply_to((REPOSITORY / bug.file).read_text())
    if arguments.dry_run:
        return

    ignored = shutil.ignore_patterns(".git", ".venv", "target")
    shutil.copytree(
        REPOSITORY, SOURCE_COPY, ignore=ignored, copy_function=shutil.copy, dirs_exist_ok=True
    )
    correct_simulator = Path(shutil.copy(build_simulator(), SOURCE_COPY / "target/correct-sim"))
    results = [detect_bug(bug, correct_simulator, arguments.count) for bug in selected]
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
