"""Checks the files whose acknowledged writes all have version numbers, by a replay in version order."""

import bisect
import collections
import math

import numpy as np
from cells import CELL_SIZE, expand_runs
from record import MOUNTS, MUTATIONS, apply_mutation, is_outcome_unknown, matches_content

RETENTION_WINDOW, MAX_STATES, MAX_CELL_COUNT = 2.0, 20000, 100_000


def build_floor(calls):
    """Returns a function that gives the highest version in any response that ended before a time."""
    calls = sorted(calls, key=lambda call: call["end"])
    ends, maxima = (
        [call["end"] for call in calls],
        [0] + np.maximum.accumulate([call["version"] for call in calls] or [0]).tolist(),
    )
    return lambda time: maxima[bisect.bisect_left(ends, time)]


def check_version_order(calls, report):
    numbered = [call for call in calls if "version" in call]
    get_floor = build_floor(numbered)
    client_floors = {
        process: build_floor([call for call in numbered if call["process"] == process])
        for process in {call["process"] for call in numbered}
    }
    watched_version = -1
    for call in numbered:
        floor = get_floor(call["start"])
        if call["kind"] in MUTATIONS:
            report.check(
                "P2",
                call["version"] > floor,
                f"version {floor} existed before the write began",
                call,
            )
        elif call["kind"] == "watch":
            report.check("Watch", call["version"] > watched_version, "does not increase", call)
            watched_version = call["version"]
        elif call.get("selector") is None:
            floor = client_floors[call["process"]](call["start"]) if call.get("stale") else floor
            report.check(
                "P1" if call["role"] == "final" else "P3",
                call["version"] >= floor,
                f"older than version {floor}",
                call,
            )
        elif isinstance(call["selector"], int):
            report.check(
                "P2", call["version"] == call["selector"], "another version than requested", call
            )


def find_next_content(version, writes, reads):
    """Returns the tokens of the next read of the whole file, or no tokens if a restore precedes it."""
    for later_version in range(version, version + 1000):
        if "content" in writes.get(later_version, {}):
            break
        for read in reads.get(later_version, []):
            if "runs" in read and not read["offset"] and read["length"] is None:
                return expand_runs(read["runs"])
    return expand_runs([])


def prune_states(states, next_content, unknown_ids):
    """Makes cells unreadable that an unacknowledged write must still replace. That can cause a false violation, but cannot hide one."""
    for content, used in states:
        count = min(len(content), len(next_content))
        write_ids = next_content[:count] >> 16
        is_pending = (
            (content[:count] != next_content[:count])
            & np.isin(write_ids, unknown_ids)
            & (content[:count] != 0)
        )
        if not np.isin(write_ids[is_pending], list(used)).any():
            content[:count][is_pending] = -1
            yield content, used


def matches_log_entry(call, entry):
    if not entry:
        return True
    kind, written_length = entry
    lengths = [length for _, length in call.get("ranges", [])]
    return kind == call["kind"] and (
        kind not in ("write", "append")
        or call.get("length", 0) + max(lengths, default=0)
        <= written_length
        <= call.get("length", sum(lengths))
    )


def find_live_cells(last_version, writes, reads):
    """For each version without an acknowledged write, marks the cells that a read returns before an acknowledged write replaces them."""
    is_live, masks = np.zeros(MAX_CELL_COUNT, bool), {}
    for version in range(last_version, 0, -1):
        for read in reads.get(version, []):
            if "runs" in read:
                is_live[read["offset"] :][: read["length"]] = True
        if not (write := writes.get(version)):
            masks[version] = is_live.copy()
            continue
        for offset, length in (
            [[0, None]]
            if "content" in write
            else [[write["new_size"], None]]
            if "new_size" in write
            else write.get("ranges", [])
        ):
            is_live[offset:][:length] = False
    return masks


def replay_versions(path, calls, report):
    """Replays the writes in version order. For a version without an acknowledged write, it tries each write with an unknown outcome."""
    writes, reads = {}, collections.defaultdict(list)
    for call in calls:
        if "version" in call and call["kind"] in MUTATIONS:
            report.check(
                "P1",
                writes.setdefault(call["version"], call) is call,
                "two writes have this version",
                call,
            )
        elif "version" in call:
            reads[call["version"]].append(call)
    last_version = max([0, *writes, *reads])
    # deadlines[v] is the earliest end of a response that proves that version v exists.
    deadlines = [math.inf] * (last_version + 2)
    for version in range(last_version, -1, -1):
        deadlines[version] = min(
            [deadlines[version + 1]]
            + [call["end"] for call in reads[version] + [writes.get(version)] if call]
        )
    unknown_writes = [
        call for call in calls if call["kind"] in MUTATIONS and is_outcome_unknown(call)
    ]
    refused_writes = {
        call["id"]: call
        for call in calls
        if call["kind"] in MUTATIONS and "error" in call and not is_outcome_unknown(call)
    }
    report.counts["P4"] += len(unknown_writes) + len(refused_writes)
    report.statistics["writes with an unknown outcome"] += len(unknown_writes)
    write_versions = {write["id"]: version for version, write in writes.items()}
    log_entries = {version: entry for call in calls for version, *entry in call.get("entries", [])}
    live_cells = find_live_cells(last_version, writes, reads)
    states, is_copy = [(np.zeros(0, np.int64), frozenset())], False
    for version in range(last_version + 1):
        if write := writes.get(version):
            report.check(
                "P3",
                write["start"] < deadlines[version],
                "this or a later version was visible before the write began",
                write,
            )
            states = [
                (apply_mutation(content, write), used)
                for content, used in states
                if matches_content(content, write)
            ]
            report.check(
                "P2",
                matches_log_entry(write, log_entries.get(version)),
                f"the log has {log_entries.get(version)}",
                write,
            )
            is_copy = "content" in write
            report.counts["Copies"] += is_copy
            if not states:
                return report.add_violation("P2", "wrong append offset", write)
        elif version:
            report.statistics["versions without an acknowledgement"] += 1
            # A write has not created this version if the next whole read shows older data in its ranges.
            next_content = find_next_content(version, writes, reads)
            candidates = [
                call
                for call in unknown_writes
                if call["start"] < deadlines[version]
                and matches_log_entry(call, log_entries.get(version))
                and all(
                    write_versions.get(write_id, math.inf) > version
                    for offset, length in call.get("ranges", [])
                    for write_id in set((next_content[offset:][:length] >> 16).tolist())
                )
            ]
            states = [
                (apply_mutation(content, call), used | {call["id"]})
                for content, used in states
                for call in candidates
                if call["id"] not in used
            ]
            states = [
                (content * live_cells[version][: len(content)], used) for content, used in states
            ]
            if len(states) > 2000:
                report.statistics["pruned searches"] += 1
                states = list(
                    prune_states(states, next_content, [call["id"] for call in unknown_writes])
                )
            if not states:
                return report.add_violation(
                    "P4", f"no write explains version {version}", {"path": path}
                )
        if len(states) > 1:
            # States with equal content merge. A write counts as used only if it is used in all of them.
            merged = {}
            for content, used in states:
                key = content.tobytes()
                merged[key] = content, used & merged.get(key, (None, used))[1]
            states = list(merged.values())
            if len(states) > MAX_STATES:
                return report.add_violation(
                    "P2",
                    f"INCONCLUSIVE: more than {MAX_STATES} states at version {version}",
                    {"path": path},
                )
        for call in reads[version]:
            promise = (
                "Sealing"
                if "quiet" in path or "clone" in path
                else "Trash"
                if "trash" in path
                else "Selectors"
                if call["role"] in MOUNTS
                else "P2"
            )
            remaining = [state for state in states if matches_content(state[0], call)]
            report.counts.update([promise] + ["Copies"] * is_copy)
            if "copy_version" in call:
                report.check(promise, call["copy_version"] <= 1, "a copy is several versions", call)
            if remaining:
                states = remaining
                continue
            is_refused = any(token >> 16 in refused_writes for token, _ in call.get("runs", []))
            report.add_violation(
                "P4" if is_refused else "Copies" if is_copy else promise,
                "differs from the replay",
                call,
            )
    return writes


def list_remaining_tags(calls):
    return {call["name"] for call in calls if call["kind"] == "tag" and "version" in call} - {
        call["name"] for call in calls if call["kind"] == "untag"
    }


def check_trash(path, calls, report):
    """The final client restores the whole trash before it reads all files."""
    has_tags = bool(list_remaining_tags(calls))
    for call in calls:
        if call["kind"] == "restore-trash":
            report.check(
                "Trash",
                call.get("paths") == [path] if has_tags else call.get("error") == "NotFoundError",
                f"wrong result for has_tags={has_tags}",
                call,
            )
    report.check(
        "Trash",
        any(call["role"] == "final" and "runs" in call for call in calls) == has_tags,
        f"wrong presence at the end for has_tags={has_tags}",
        {"path": path},
    )


def check_retention_and_conditions(calls, writes, report):
    tags = {
        call["name"]: call["version"]
        for call in calls
        if call["kind"] == "tag" and "version" in call
    }
    last_version = max([0, *writes])
    final_tags = {call["selector"] for call in calls if call["role"] == "final"}
    for name in list_remaining_tags(calls):
        report.check(
            "Trash" if any(call["kind"] == "remove" for call in calls) else "Retention",
            name in final_tags,
            "a tag is lost",
            {"path": calls[0]["path"], "name": name},
        )
    for call in calls:
        if call.get("held") and call.get("error") != "NoResponse":
            report.check(
                "Retention",
                "error" not in call
                and call["version"] == tags.get(call["selector"], call["version"]),
                "a held version is unreadable or has moved",
                call,
            )
        elif isinstance(call.get("selector"), int):
            successor = writes.get(call["selector"] + 1, {"start": -math.inf})
            report.check(
                "Retention",
                call.get("error") != "VersionExpiredError"
                or call["end"] > successor["start"] + RETENTION_WINDOW,
                "expired within the retention window",
                call,
            )
        elif "since" in call and ("version" in call or call.get("error") == "ConflictError"):
            ((offset, length),) = call["ranges"]
            later_writes = (
                writes.get(version)
                for version in range(call["since"] + 1, call.get("version", last_version + 2))
            )
            overlaps = lambda write: any(
                start < offset + length and offset < start + count  # noqa: B023
                for start, count in write.get("ranges")
                or [[write.get("offset", -1), write.get("length", 0)]]
            )
            if "version" in call:
                report.check(
                    "Conditions",
                    not any(write and overlaps(write) for write in later_writes),
                    "succeeded despite a conflict",
                    call,
                )
            else:
                report.check(
                    "Conditions",
                    any(
                        not write
                        or write["start"] < call["end"]
                        and (write["kind"] not in ("write", "append") or overlaps(write))
                        for write in later_writes
                    ),
                    "failed without a conflict",
                    call,
                )
        elif "byte_ranges" in call:
            old, new = sorted((expand_runs(call["old"]), expand_runs(call["new"])), key=len)
            is_changed = np.r_[old != new[: len(old)], np.ones(len(new) - len(old), bool)]
            covered_bytes = np.zeros(len(new) * CELL_SIZE, bool)
            for offset, length in call["byte_ranges"]:
                covered_bytes[offset : offset + length] = True
            report.check(
                "Conditions",
                covered_bytes.reshape(-1, CELL_SIZE).all(axis=1)[is_changed].all(),
                "the diff misses changed bytes",
                call,
            )


def check_ranks(calls, report):
    steps, get_floor = (
        collections.defaultdict(list),
        build_floor([call for call in calls if call["kind"] in MUTATIONS and "version" in call]),
    )
    fences = [call for call in calls if call.get("fence") and "version" in call]
    for call in calls:
        if "rank" in call:
            steps[call["name"]].append(call)
        elif call["kind"] == "write":
            # Handle IDs and call IDs come from one counter.
            later_fences = [
                fence for fence in fences if fence["id"] > call["handle"] != fence["handle"]
            ]
            report.check(
                "Collective",
                all(call["version"] < fence["version"] for fence in later_fences)
                if "version" in call
                else any(fence["start"] < call["end"] for fence in later_fences),
                "wrong result of fencing",
                call,
            )
    for ranks in steps.values():
        floor = get_floor(max(call["start"] for call in ranks))
        for call in ranks:
            report.check(
                "Collective",
                call.get("version", -1) == ranks[0].get("version") and call["version"] >= floor,
                "wrong collective tag",
                call,
            )
