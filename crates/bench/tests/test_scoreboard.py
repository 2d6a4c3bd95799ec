"""Runs tiny versions of the scoreboard's rows, and with them the workloads, on real processes."""

import json
import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[3] / "scripts" / "scoreboard.py"


def run_row(directory, row, bench_options):
    """Returns the benchmark's report, and the cells of the table by heading."""
    command = [SCRIPT, "compare", "new=piecelog", "--rows", row, "--offsets", "uniform"]
    command += ["--repeats=1", "--quiet-seconds=0", "--output", directory]
    command += [f"--bench-options=--clients 4 --processes 2 --file-size 4MB {bench_options}"]
    headings, line = subprocess.check_output(command, text=True).splitlines()[-2:]
    cells = {
        name: line[f"{headings} ".index(f" {name} ") :].split()[0] for name in headings.split()
    }
    return json.loads((directory / f"{row}-uniform-new-0.json").read_text())["report"], cells


def test_pulsed_row_counts_every_written_byte_and_verifies_every_file(tmp_path):
    options = "--pauses 0s,10ms --write-size 10KB --step-writes 100 --step-appends 10"
    report, cells = run_row(tmp_path, "pulsed", f"{options} --checkpoint-size 5MB --input-size 6MB")
    file_bytes, appended_bytes = 15_000_000, 200_000
    # Each of the four clients also writes once when it connects.
    expected_bytes = file_bytes + appended_bytes + 204 * 10_000
    assert float(cells["user_MB"]) == pytest.approx(expected_bytes / 1e6, abs=0.05)
    assert report["verified_bytes"] == file_bytes + appended_bytes + 2 * 4_000_000
    assert float(cells["store"]) >= 2
    assert cells["errors"] == "0"


def test_each_rate_of_a_search_has_its_own_interval(tmp_path):
    report, cells = run_row(tmp_path, "S1", "--rate 10,40 --warmup 0s --duration 3s")
    counts = [round(3 * interval["writes_per_second"]) for interval in report["intervals"]]
    assert counts[0] <= 30 and counts[1] <= 120
    assert sum(counts) + report["unsent_write_count"] == 150
    assert sum(counts) == report["write_count"]
    assert cells["errors"] == "0"
