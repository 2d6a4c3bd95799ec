"""Self-describing file content. A cell has 1,000 bytes, all derived from its token, which names a write and an index in it."""

import numpy as np

CELL_SIZE = 1000
MULTIPLIERS = np.random.default_rng(0).integers(
    1, 2**63, CELL_SIZE // 8, dtype=np.uint64
) | np.uint64(1)
MULTIPLIERS[0] = 1
CORRUPT_TOKEN = -(2**40)


def make_tokens(call_id, cell_count):
    return np.arange(cell_count, dtype=np.int64) + (call_id << 16)


def encode_cells(call_id, cell_count):
    return (make_tokens(call_id, cell_count).view(np.uint64)[:, None] * MULTIPLIERS).tobytes()


def compress_tokens(tokens):
    """Returns [first token, count] for each run of consecutive tokens or of zeros."""
    if not len(tokens):
        return []
    starts = np.flatnonzero(np.r_[True, tokens[1:] != tokens[:-1] + (tokens[:-1] != 0)])
    return np.c_[tokens[starts], np.diff(np.r_[starts, len(tokens)])].tolist()


def decode_cells(data):
    """Returns the runs of tokens in data. A cell with any wrong byte, or a partial cell, becomes CORRUPT_TOKEN."""
    words = np.frombuffer(data, np.uint64, len(data) // CELL_SIZE * (CELL_SIZE // 8)).reshape(
        -1, CELL_SIZE // 8
    )
    tokens = np.where(
        (words[:, :1] * MULTIPLIERS == words).all(axis=1), words[:, 0].view(np.int64), CORRUPT_TOKEN
    )
    return compress_tokens(tokens) + ([[CORRUPT_TOKEN, 1]] if len(data) % CELL_SIZE else [])


def expand_runs(runs):
    if not runs:
        return np.zeros(0, np.int64)
    first_tokens, counts = np.array(runs, np.int64).T
    bases = np.repeat(first_tokens, counts)
    return bases + (np.arange(len(bases)) - np.repeat(np.cumsum(counts) - counts, counts)) * (
        bases != 0
    )
