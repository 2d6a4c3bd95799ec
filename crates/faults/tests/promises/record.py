"""Loads a record, and defines what its calls and faults mean for all checkers."""

import collections
import glob
import json
import math

import numpy as np
from cells import expand_runs, make_tokens

MUTATIONS = ("write", "append", "truncate", "restore", "clone")
WRITE_BACK_MOUNTS = ("writeback", "writeback2")
MOUNTS = ("plain", *WRITE_BACK_MOUNTS)
PARTITIONS = ("partition", "partition-site")


class Report:
    def __init__(self):
        self.counts, self.violations, self.statistics = (
            collections.Counter(),
            [],
            collections.Counter(),
        )

    def check(self, promise, condition, message, call):
        self.counts[promise] += 1
        if not condition:
            self.add_violation(promise, message, call)

    def add_violation(self, promise, message, call):
        self.violations.append(
            (
                promise,
                f"{message}: {json.dumps({key: value for key, value in call.items() if key not in ('content', 'old', 'new')})[:420]}",
            )
        )


def load_record(directory):
    calls = {}
    for path in glob.glob(f"{directory}/*-*.jsonl"):
        for line in open(path):  # noqa: SIM115
            if line.endswith("\n"):
                entry = json.loads(line)
                calls.setdefault(entry["id"], {}).update(entry)
    for call in calls.values():
        if "end" not in call:
            call.update(end=math.inf, error="NoResponse")
    files = collections.defaultdict(list)
    for call in sorted(calls.values(), key=lambda call: call["start"]):
        files[call["path"]].append(call)
    return files, [json.loads(line) for line in open(f"{directory}/events.jsonl")]


def is_outcome_unknown(call):
    return call.get("error") in ("NoResponse", "OutcomeUnknownError", "EIO")


def apply_mutation(content, call):
    if "content" in call:
        return expand_runs(call["content"])
    ranges = (
        [] if call["kind"] == "truncate" else call.get("ranges") or [[len(content), call["length"]]]
    )
    result = np.zeros(
        call.get("new_size", max([len(content)] + [offset + length for offset, length in ranges])),
        np.int64,
    )
    result[: len(content)] = content[: len(result)]
    tokens = make_tokens(call["id"], sum(length for _, length in ranges))
    for offset, length in ranges:
        result[offset : offset + length], tokens = tokens[:length], tokens[length:]
    return result


def matches_content(content, call):
    """Whether a response agrees with the content of the version that it read, or that it appended to."""
    if "runs" in call:
        return np.array_equal(
            content[call["offset"] :][: call["length"]], expand_runs(call["runs"])
        )
    return call.get("offset" if call["kind"] == "append" else "size", len(content)) == len(content)


def is_buffer_loss_allowed(event):
    return event["target"] in WRITE_BACK_MOUNTS and event["fault"] != "short-pause-mount"


def is_in_minority(call, events):
    return call["role"] == "minority" and any(
        event["fault"] in PARTITIONS
        and event["start"] < call["start"]
        and call["end"] < event["end"]
        for event in events
    )
