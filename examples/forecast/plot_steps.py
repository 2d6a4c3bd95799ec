"""Wait for each step of the model, verify it against a serial computation, and plot it."""

import argparse
import itertools
from pathlib import Path

import numpy as np
from matplotlib.image import imsave
from numpy.typing import NDArray

import piecelog

FIELD_SHAPE = (4, 180, 360)


def compute_initial_field() -> NDArray[np.float32]:
    level, y, x = np.indices(FIELD_SHAPE)
    pattern = (7 * (x // 12) + 3 * (y // 12)) % 5
    return np.asarray(300 - abs(y - 90) // 2 - 10 * level + 3 * pattern, np.float32)


def advance_field(field: NDArray[np.float32]) -> NDArray[np.float32]:
    total = (field + np.roll(field, 1, 2)) + (np.roll(field, 1, 1) + np.roll(field, -1, 1))
    return np.asarray(total / 4, np.float32)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path")
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()

    file = piecelog.connect().open(arguments.path)
    expected = compute_initial_field()
    header, field = np.empty(2, np.int64), np.empty(FIELD_SHAPE, np.float32)
    for step in itertools.count(1):
        with file.pin(file.wait_for_version(f"step-{step}", timeout=120)) as snapshot:
            snapshot.read_into(0, header)
            snapshot.read_into(header.nbytes, field)
        expected = advance_field(expected)
        stored_step, step_count = header
        if stored_step != step or not np.array_equal(field, expected):
            raise SystemExit(f"step {step} at version {snapshot.version} is incorrect")
        imsave(arguments.output_directory / f"step-{step:03}.png", field[0], vmin=255, vmax=310)
        print(f"verified step {step} at version {snapshot.version}", flush=True)
        if step == step_count:
            return


if __name__ == "__main__":
    main()
