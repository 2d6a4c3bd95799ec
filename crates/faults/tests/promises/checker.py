"""Checks a record against each promise, and then checks that planted errors are detected. Usage: checker.py RECORD_DIRECTORY LAYOUT."""

import bisect
import collections
import glob
import json
import math
import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import tree_checker
from cells import CELL_SIZE, compress_tokens, expand_runs, make_tokens

PROMISES = {
    "P1": "acknowledged writes have distinct versions and survive all faults",
    "P2": "reads, sizes and append offsets equal a replay; writes are in real-time order",
    "P3": "latest reads reflect acknowledged writes; no client goes back",
    "P4": "unacknowledged writes appear whole, once or not at all; refused ones never",
    "P5": "a minority serves only numbered and stale reads",
    "Retention": "pinned, tagged and recent versions stay readable; tags keep their version",
    "Copies": "clones and restores have the content of their source",
    "Sealing": "files that went quiet, and their clones, read exactly",
    "Conditions": "conditional writes and diffs miss no write",
    "Collective": "all ranks get one version, which has their writes; fenced handles cannot write",
    "Replacement": "a path that write, close and rename replace is never absent, old or partial",
    "Mount": "data calls of mounts and Python are atomic and linearizable",
    "WriteBack": "others see buffered writes first; fsync, close and stat are durable; lost data stays lost and is reported",
    "MpiIo": "each strided MPI-IO write is atomic and linearizable",
    "Names": "names, links, modes and listings are linearizable across mounts and Python",
    "Sites": "without one hall, a new client writes, and reads all acknowledged data",
    "Voters": "without any two of five voters, the same",
    "Trees": "a directory tag has the names of one instant and every acknowledged write, and never changes or mixes",
    "Trash": "a removed file is restorable, with its versions and tags, if and only if it has a tag",
    "Sync": "each tag and version at the target equals one of the source; the last pass copies everything",
    "Unlinked": "a new file stays usable on its mount after another client removes it",
    "Errors": "each error is explained by a fault or another call",
}
MUTATIONS = ("write", "append", "truncate", "restore", "clone")
WRITE_BACK_MOUNTS = ("writeback", "writeback2")
PARTITIONS = ("partition", "partition-site")
RETENTION_WINDOW, MAX_STATES, MAX_CELL_COUNT = 2.0, 20000, 100_000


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
    for call in numbered:
        floor = get_floor(call["start"])
        if call["kind"] in MUTATIONS:
            report.check(
                "P2",
                call["version"] > floor,
                f"version {floor} existed before the write began",
                call,
            )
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
                else "P2"
            )
            remaining = [state for state in states if matches_content(state[0], call)]
            report.counts.update([promise] + ["Copies"] * is_copy)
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


def check_probes(calls, events, report):
    for event in events:
        if "promise" not in event:
            continue
        ends = [
            call["end"]
            for call in calls
            if "error" not in call and event["outage"][0] < call["start"]
        ]
        delay = min(ends, default=math.inf) - event["outage"][0]
        report.check(
            event["promise"],
            min(ends, default=math.inf) < event["outage"][1],
            "no probe completed during the outage",
            event,
        )
        key = f"ms until the slowest probe for {event['promise']}"
        report.statistics[key] = max(report.statistics[key], round(min(delay, 1000) * 1000))


def check_unlinked_files(calls, report):
    for call in calls:
        if "error" not in call:
            report.check(
                "Unlinked",
                call["runs"] == [[call["id"] << 16, call["cell_count"]]]
                # After 1 s without the root group, fstat shows the last known link count.
                and (call["link_count"] == 0 or call["fstat_duration"] >= 1),
                "wrong content or link count",
                call,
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


def check_linearizability(promise, calls, initial_state, apply_call, report):
    """Searches for an order of the calls within their intervals. apply_call(state, call) returns the possible next states.

    A call with `optional` need not take effect. Returns at the first response that no order explains.
    """
    events = sorted(
        [(call["start"], 0, index) for index, call in enumerate(calls)]
        + [(call["end"], 1, index) for index, call in enumerate(calls) if call["end"] < math.inf]
    )
    configurations, pending = {(initial_state, frozenset())}, set()
    for _, is_response, index in events:
        if not is_response:
            pending.add(index)
            continue
        stack, visited, results = list(configurations), set(configurations), set()
        while stack:
            state, applied = stack.pop()
            if index in applied or calls[index].get("optional"):
                results.add((state, applied - {index}))
            if index in applied:
                continue
            successors = []
            for other in pending - applied:
                next_states = apply_call(state, calls[other])
                # A read that matches can take effect now without loss of generality.
                if calls[other].get("pure") and next_states == [state]:
                    successors = [(state, applied | {other})]
                    break
                successors += [(next_state, applied | {other}) for next_state in next_states]
            for successor in successors:
                if successor not in visited:
                    visited.add(successor)
                    stack.append(successor)
            if len(visited) > 300_000:
                return report.add_violation(promise, "INCONCLUSIVE: too many orders", calls[index])
        if not results:
            return report.add_violation(promise, "no order of the calls explains", calls[index])
        report.counts[promise] += not calls[index].get("internal")
        configurations = results
        pending.remove(index)
    return True


def is_buffer_loss_allowed(event):
    return event["target"] in WRITE_BACK_MOUNTS and event["fault"] != "short-pause-mount"


def check_mixed_file(path, calls, events, report):
    """The state is (content, contents to which a loss of the buffer may return, mount and descriptor of the buffer, descriptors with lost data)."""
    first_reads = {}
    for call in sorted(calls, key=lambda call: call["end"]):
        for token, _ in call.get("runs", []):
            first_reads.setdefault(token >> 16, call["end"])
    checked = [
        {
            "kind": "loss",
            "role": event["target"],
            "start": event["start"],
            "end": event["end"] + 5,
            "optional": True,
            "internal": True,
        }
        for event in events
        if is_buffer_loss_allowed(event)
    ]
    for call in calls:
        if "error" not in call and call["kind"] != "open":
            checked.append(call)
        elif call["kind"] in MUTATIONS and is_outcome_unknown(call) and call["id"] in first_reads:
            # A failed write that no read shows is equivalent to one that had no effect.
            checked.append(dict(call, end=max(first_reads[call["id"]], call["start"] + 1e-9)))
    contents, content_ids, transitions = [np.zeros(0, np.int64)], {b"": 0}, {}

    def get_transition(content_id, call):
        if (key := (content_id, call["id"])) not in transitions:
            transitions[key] = content_id if matches_content(contents[content_id], call) else None
            if call["kind"] in MUTATIONS and transitions[key] is not None:
                content = apply_mutation(contents[content_id], call).tobytes()
                transitions[key] = content_ids.setdefault(content, len(contents))
                if transitions[key] == len(contents):
                    contents.append(np.frombuffer(content, np.int64))
        return transitions[key]

    def apply_call(state, call):
        content_id, rollbacks, buffer_owner, lost_descriptors = state
        is_owner = buffer_owner and buffer_owner[0] == call["role"]
        if call["kind"] == "loss":
            return [
                (rollback, (), None, lost_descriptors | {buffer_owner[1]})
                for rollback in rollbacks
                if is_owner
            ]
        if "error" not in call and call.get("descriptor") in lost_descriptors:
            return []
        if (next_id := get_transition(content_id, call)) is None:
            return []
        if call["role"] in WRITE_BACK_MOUNTS and call["kind"] in MUTATIONS and "descriptor" in call:
            return [
                (
                    next_id,
                    (rollbacks if is_owner else ()) + (content_id,),
                    (call["role"], call["descriptor"]),
                    lost_descriptors,
                )
            ]
        if call["kind"] in (("read",) if is_owner else ("fsync", "close")):
            return [state]
        return [(next_id, (), None, lost_descriptors)]

    promise = (
        "Replacement"
        if "published" in path
        else "MpiIo"
        if "mpi" in path
        else "Mount"
        if "contended" in path
        else "WriteBack"
    )
    check_linearizability(promise, checked, (0, (), None, frozenset()), apply_call, report)
    if "published" in path:
        return
    last_version = max([0] + [call.get("version", 0) for call in calls])
    report.statistics["writes that shared a version through write-back"] += max(
        0, sum(call["kind"] in MUTATIONS and "error" not in call for call in calls) - last_version
    )
    report.statistics["descriptors that reported an error"] += len(
        {call["descriptor"] for call in calls if "descriptor" in call and "error" in call}
    )


def apply_name_call(state, call):
    """The state is a set of (name, entry). An entry is ("file", inode or negative call ID if unknown, mode), ("link", target) or ("directory",)."""
    names, kind = dict(state), call["kind"]
    entry, result, is_unknown = names.get(call.get("name")), call.get("error"), call.get("optional")
    if kind == "list":
        return [state] * (sorted(names) == call["names"])
    if kind == "attributes":
        modes = [other[2] for other in names.values() if other[:2] == ("file", call["inode"])]
        has_unknown_inode = any(other[0] == "file" and other[1] < 0 for other in names.values())
        return [state] * (
            len(modes) == call["link_count"]
            and modes[:1] in ([], [call["mode"]])
            or has_unknown_inode
        )
    if kind == "lstat":
        return [state] * (
            result == "ENOENT"
            if not entry
            else entry[0] == call.get("entry")
            and (entry[0] == "link" or entry[1] < 0 or entry[1] == call["inode"])
        )
    if kind == "traverse":
        return [state] * (result == (None if entry else "ENOENT"))
    if kind == "readlink":
        return [state] * (
            result == "ENOENT"
            if not entry
            else result == "EINVAL"
            if entry[0] == "file"
            else entry[1] == call.get("target")
        )
    expected = None
    if kind in ("create", "symlink"):
        expected = entry and "EEXIST"
        names[call["name"]] = (
            ("file", call.get("inode", -call["id"]), call["mode"])
            if kind == "create"
            else ("link", call["target"])
        )
    elif not entry or kind == "chmod" and entry[0] == "link":
        expected = "ENOENT"
    elif kind == "link":
        expected = "EEXIST" if call["target"] in names else None
        names[call["target"]] = entry
    elif kind == "chmod":
        names = {
            name: (*entry[:2], call["mode"]) if other == entry else other
            for name, other in names.items()
        }
    elif kind == "unlink":
        del names[call["name"]]
    elif names.get(call["target"]) != entry:
        names[call["target"]] = names.pop(call["name"])
    result = {"NotFoundError": "ENOENT", "AlreadyExistsError": "EEXIST"}.get(result, result)
    if kind == "link" and expected == "ENOENT" and result == "EEXIST" and call["target"] in names:
        return [state]
    return [state if expected else frozenset(names.items())] * bool(
        is_unknown or result == expected
    )


def check_names(path, calls, report):
    checked = []
    for call in calls:
        is_pure = call["kind"] in ("list", "lstat", "traverse", "readlink")
        if call["kind"] == "lstat-constant":
            is_present = call.get("entry") == "file" or call.get("error") == "EIO"
            report.check("Names", is_present, "a constant name is absent", call)
        elif call.get("error", "").startswith("Fstat"):
            checked.append({key: value for key, value in call.items() if key != "error"})
        elif call.get("error") in (
            None,
            "ENOENT",
            "EEXIST",
            "EINVAL",
            "NotFoundError",
            "AlreadyExistsError",
        ):
            checked.append(dict(call, pure=is_pure or "error" in call))
            # Linux looks the name up and gets the attributes in two steps.
            if call.get("entry") == "file":
                checked.append(dict(call, kind="attributes", pure=True, internal=True))
        elif not is_pure:
            checked.append(dict(call, optional=True, end=call["end"] + 10))
    initial_state = frozenset([("a", ("directory",))] if path.endswith("tree") else [])
    check_linearizability("Names", checked, initial_state, apply_name_call, report)


def is_error_explained(call, calls, events):
    error, role, kind = call["error"], call["role"], call["kind"]
    follows_fault = lambda predicate, delay: any(
        predicate(event) and event["start"] < call["end"] and call["start"] < event["end"] + delay
        for event in events
    )
    if error == "NoResponse":
        return role == "hot"
    if error in ("UnavailableError", "OutcomeUnknownError"):
        return role == "minority" and call["end"] - call["start"] > 0.25
    if call["path"].startswith("/versioned"):
        return (
            error == "NotFoundError"
            and kind in ("tag", "restore-trash")
            and any(other["kind"] == "remove" and other["start"] < call["end"] for other in calls)
            or error == "FencedError"
            and "handle" in call
            or error == "ConflictError"
            and "since" in call
            or error == "VersionExpiredError"
            and ("since" in call or isinstance(call.get("selector"), int))
        )
    if kind == "read-tree" and tree_checker.is_removal_error(call, calls):
        return True
    if call["path"].startswith("/names") and (
        error in ("ENOENT", "EEXIST", "NotFoundError", "AlreadyExistsError")
        or (error, kind) == ("EINVAL", "readlink")
    ):
        return True
    if follows_fault(
        lambda event: event["fault"] == "kill-mount" and event["target"] == role, 0.2
    ) and (
        error == "EIO"
        or (error, kind)
        in (
            ("EPERM", "read"),
            ("EPERM", "use-unlinked"),
            ("ESTALE", "list"),
            ("ESTALE", "read-tree"),
        )
    ):
        return True
    if call["path"].startswith("/published") and kind == "write" and error in ("EIO", "ESTALE"):
        return follows_fault(
            lambda event: event["target"] == role and is_buffer_loss_allowed(event), 1
        )
    if kind == "use-unlinked" and error == "EIO":
        return follows_fault(
            lambda event: event["target"] == role and is_buffer_loss_allowed(event), 1
        )
    if error == "FstatENOENT":
        # The manual allows this after the mount has lost the lease of its name cache, which a fault of a log node also causes.
        return follows_fault(
            lambda event: event["target"] == role or "log" in str(event["target"]), 2
        )
    if error == "EIO" and "descriptor" in call:
        # An outage can block a call from before the loss of a buffer, and so delay its report.
        ends = [
            other["end"]
            for event in events
            if event["target"] == role and is_buffer_loss_allowed(event)
            for other in calls
            if other["role"] == role and other["start"] < event["end"] < other["end"]
        ]
        if any(end < call["start"] < end + 10 for end in ends):
            return True
    return (
        error in ("EIO", "ESTALE")
        and "descriptor" in call
        and (
            kind == "close"
            and follows_fault(lambda event: event["target"] == role, 10)
            or follows_fault(
                lambda event: event["target"] == role and is_buffer_loss_allowed(event), 10
            )
        )
    )


def check_path(path, calls, events):
    report = Report()
    for call in calls:
        if "error" in call:
            report.check(
                "Errors", is_error_explained(call, calls, events), "unexplained error", call
            )
        if call["role"] == "minority" and any(
            event["fault"] in PARTITIONS
            and event["start"] < call["start"]
            and call["end"] < event["end"]
            for event in events
        ):
            report.check(
                "P5",
                "error" in call or call.get("stale") or call.get("selector") is not None,
                "succeeded in a minority",
                call,
            )
    if path.startswith("/names"):
        check_names(path, calls, report)
        return report
    if path.startswith("/trees"):
        tree_checker.check_tree(calls, report)
        return report
    if path == "/probes":
        check_probes(calls, events, report)
        return report
    if path == "/unlinked":
        check_unlinked_files(calls, report)
        return report
    check_version_order(calls, report)
    if any(call["kind"] == "remove" for call in calls):
        check_trash(path, calls, report)
    else:
        report.check(
            "P1",
            any(call["role"] == "final" and "runs" in call for call in calls),
            "no final read",
            {"path": path},
        )
    if path.endswith("collective"):
        check_ranks(calls, report)
    if path.startswith(("/mixed", "/published")):
        check_mixed_file(path, calls, events, report)
    elif (writes := replay_versions(path, calls, report)) is not None:
        check_retention_and_conditions(calls, writes, report)
    return report


def generate_planted_errors(files, events):
    """Yields (description, promise that must fail, path, calls with one error)."""

    def plant_error(description, promise, path_part, predicate, get_changes):
        for path, calls in files.items():
            matching = [call for call in calls if path_part in path and predicate(call)]
            for call in matching[len(matching) // 2 :]:
                if (changes := get_changes(call, calls)) is not None:
                    changed = {
                        key: value
                        for key, value in (call | changes).items()
                        if value is not Ellipsis
                    }
                    return (
                        description,
                        promise,
                        path,
                        [changed if other is call else other for other in calls],
                    )
        return description, promise, None, None

    is_whole_read = lambda call: (
        "runs" in call
        and not call["offset"]
        and call["length"] in (None, 1060, 1100, 1300, 3500)
        and call.get("selector") is None
        and not call.get("stale")
    )
    is_write = lambda call: call["kind"] == "write" and "error" not in call

    def get_older_read(call, calls):
        older = [
            other
            for other in calls
            if is_whole_read(other)
            and other["end"] < call["start"]
            and other["process"] == call["process"]
        ]
        return next(
            (
                {key: other[key] for key in ("runs", "version") if key in other}
                for other in reversed(older)
                if other["runs"] != older[-1]["runs"]
            ),
            None,
        )

    def tear_write(call, _):
        tokens = expand_runs(call["runs"])
        tokens[len(tokens) // 2] ^= 1 << 15
        return {"runs": compress_tokens(tokens)}

    def refuse_visible_write(call, calls):
        is_visible = any(
            token >> 16 == call["id"] for other in calls for token, _ in other.get("runs", [])
        )
        return {"error": "UnavailableError", "version": ...} if is_visible else None

    def invent_committed_append(call, calls):
        """Moves a write to just before a successful fsync: the record then shows a durable append that no read contains."""
        later = [
            other
            for other in calls
            if other["role"] == "writeback" and other["start"] > call["start"]
        ]
        return (
            {"kind": "append", "length": 1, "ranges": ...}
            if later and later[0]["kind"] in ("fsync", "close") and "error" not in later[0]
            else None
        )

    def reorder_write(call, calls):
        """Delays a write until after a read that shows it."""
        read = next(
            (
                other
                for other in calls
                if any(token >> 16 == call["id"] for token, _ in other.get("runs", []))
            ),
            None,
        )
        return read and {"start": read["end"] + 0.001, "end": read["end"] + 0.002}

    partitions = [event for event in events if event["fault"] in PARTITIONS]
    yield plant_error(
        "lost write in the final read",
        "P1",
        "hot2",
        lambda call: call["role"] == "final" and is_whole_read(call),
        lambda call, _: {"version": call["version"] - 5},
    )
    yield plant_error(
        "duplicate version",
        "P1",
        "hot2",
        is_write,
        lambda call, _: {"version": call["version"] - 1},
    )
    yield plant_error(
        "one wrong cell",
        "P2",
        "collective",
        lambda call: "runs" in call and call["selector"] == "step-2",
        tear_write,
    )
    yield plant_error(
        "wrong append offset",
        "P2",
        "hot2",
        lambda call: call["kind"] == "append" and "offset" in call,
        lambda call, _: {"offset": call["offset"] + 0.5},
    )
    yield plant_error("old latest read", "P3", "hot2", is_whole_read, get_older_read)
    yield plant_error(
        "stale read goes back",
        "P3",
        "hot2",
        is_whole_read,
        lambda call, calls: (changes := get_older_read(call, calls)) and changes | {"stale": True},
    )
    yield plant_error("refused write is visible", "P4", "quiet", is_write, refuse_visible_write)
    yield plant_error(
        "write in a minority",
        "P5",
        "hot",
        lambda call: (
            call["role"] == "minority"
            and call["kind"] in ("write", "append", "stat")
            and any(
                event["start"] < call["start"] and call["end"] < event["end"]
                for event in partitions
            )
        ),
        lambda call, _: {"error": ...},
    )
    yield plant_error(
        "tagged version expired",
        "Retention",
        "quiet",
        lambda call: call.get("held") == "tag",
        lambda call, _: {"error": "VersionExpiredError"},
    )
    yield plant_error(
        "wrong clone",
        "Copies",
        "clone",
        lambda call: call["kind"] == "read" and call.get("version") == 1 and call["runs"],
        tear_write,
    )
    yield plant_error(
        "zeros after sealing",
        "Sealing",
        "quiet",
        is_whole_read,
        lambda call, calls: (
            None
            if any(
                "content" in other and other.get("version") == call["version"] for other in calls
            )
            else {"runs": [[0, sum(count for _, count in call["runs"])]]}
        ),
    )
    yield plant_error(
        "empty diff",
        "Conditions",
        "/versioned",
        lambda call: "byte_ranges" in call and call["old"] != call["new"],
        lambda call, _: {"byte_ranges": []},
    )
    yield plant_error(
        "missed conflict",
        "Conditions",
        "hot2",
        lambda call: "since" in call and "version" in call and call["ranges"][0][1] > 5,
        lambda call, _: {"since": 0},
    )
    yield plant_error(
        "ranks disagree",
        "Collective",
        "collective",
        lambda call: "rank" in call,
        lambda call, _: {"version": call["version"] - 1},
    )
    yield plant_error(
        "replaced file is old",
        "Replacement",
        "published",
        lambda call: call["role"] == "plain" and is_whole_read(call),
        get_older_read,
    )
    yield plant_error(
        "old read on a mount",
        "Mount",
        "contended",
        lambda call: call["role"] == "plain" and is_whole_read(call),
        get_older_read,
    )
    yield plant_error(
        "buffered write is invisible",
        "WriteBack",
        "buffered0",
        lambda call: call["role"] == "plain" and is_whole_read(call),
        get_older_read,
    )
    yield plant_error(
        "append lost after fsync",
        "WriteBack",
        "buffered",
        lambda call: call["role"] == "writeback" and is_write(call),
        invent_committed_append,
    )
    yield plant_error(
        "writes out of order",
        "WriteBack",
        "buffered1",
        lambda call: call["role"] == "writeback" and is_write(call),
        reorder_write,
    )
    yield plant_error(
        "torn read through MPI-IO",
        "MpiIo",
        "mpi",
        lambda call: call["role"] == "mpi" and "runs" in call,
        tear_write,
    )
    is_isolated = lambda call, calls: (
        not any(
            "target" in other
            and other["kind"] != "readlink"
            and other["start"] < call["end"]
            and call["start"] < other["end"]
            for other in calls
        )
    )
    for description, predicate, changes in [
        (
            "cached absence",
            lambda call: call.get("entry") == "file",
            {"error": "ENOENT", "entry": ...},
        ),
        (
            "cached name",
            lambda call: call["kind"] == "lstat" and call.get("error") == "ENOENT",
            {"error": ..., "entry": "link"},
        ),
        ("cached link count", lambda call: call.get("link_count") == 1, {"link_count": 2}),
        ("cached mode", lambda call: call.get("entry") == "file", {"mode": 0o400}),
    ]:
        yield plant_error(
            description,
            "Names",
            "/names/plain",
            predicate,
            lambda call, calls: changes if is_isolated(call, calls) else None,  # noqa: B023
        )
    for promise in sorted({event["promise"] for event in events if "promise" in event}):
        start, end = next(event["outage"] for event in events if event.get("promise") == promise)
        yield (
            f"no progress for {promise}",
            promise,
            "/probes",
            [
                call | {"end": max(call["end"], end)} if call["start"] > start else call
                for call in files["/probes"]
            ],
        )
    for description, promise, path_part, predicate, get_changes in [
        (
            "tagged file is not in the trash",
            "Trash",
            "trash",
            lambda call: "paths" in call,
            lambda *_: {"error": "NotFoundError", "paths": ...},
        ),
        (
            "tag lost in the trash",
            "Trash",
            "trash",
            lambda call: call["role"] == "final" and call.get("held"),
            lambda *_: {"selector": "other"},
        ),
        (
            "wrong cell after the trash",
            "Trash",
            "trash",
            lambda call: call["role"] == "final" and call.get("runs"),
            tear_write,
        ),
        (
            "unlinked file is empty",
            "Unlinked",
            "/unlinked",
            lambda call: "runs" in call,
            lambda *_: {"runs": []},
        ),
        (
            "cached absence after a partial fill",
            "Names",
            "/names/large",
            lambda call: call["kind"] == "lstat-constant",
            lambda *_: {"error": "ENOENT", "entry": ...},
        ),
        *tree_checker.PLANTED_ERRORS,
    ]:
        yield plant_error(description, promise, path_part, predicate, get_changes)
    yield plant_error(
        "corruption error",
        "Errors",
        "quiet",
        is_whole_read,
        lambda call, _: {"error": "CorruptionError"},
    )


def main():
    files, events = load_record(sys.argv[1])
    planted_errors = list(generate_planted_errors(files, events))
    with ProcessPoolExecutor(4) as pool:
        futures = {
            path: pool.submit(check_path, path, calls, events) for path, calls in files.items()
        }
        planted_futures = [
            path and pool.submit(check_path, path, calls, events)
            for _, _, path, calls in planted_errors
        ]
        reports = {path: future.result() for path, future in futures.items()}
    counts = sum((report.counts for report in reports.values()), collections.Counter())
    violations = [violation for report in reports.values() for violation in report.violations]
    print(
        "Faults:",
        ", ".join(
            f"{count} {fault}"
            for fault, count in sorted(
                collections.Counter(event["fault"] for event in events).items()
            )
        ),
    )
    statistics = sum((report.statistics for report in reports.values()), collections.Counter())
    print(
        f"Record: {sum(map(len, files.values()))} calls on {len(files)} paths;",
        "; ".join(f"{count} {name}" for name, count in statistics.items()),
    )
    promises = {
        promise: description
        for promise, description in PROMISES.items()
        if sys.argv[2] == "sites" or promise not in ("Sites", "Voters")
    }
    for promise, description in promises.items():
        messages = [message for name, message in violations if name == promise]
        print(
            f"{promise:11} {'VIOLATED' if messages else 'holds' if counts[promise] else 'NOT TESTED':10} {counts[promise]:6} calls  {description}"
        )
        for message in messages[:4]:
            print("    " + message)
    # A planted error counts only if it causes a violation that the unchanged record lacks.
    missed = [
        description + " (no suitable call)" * (not path)
        for (description, promise, path, _), future in zip(
            planted_errors, planted_futures, strict=False
        )
        if not path
        or not any(
            violation[0] == promise and violation not in reports[path].violations
            for violation in future.result().violations
        )
    ]
    print(
        f"Planted errors detected: {len(planted_errors) - len(missed)} of {len(planted_errors)}",
        *(f"; missed: {name}" for name in missed),
    )
    return bool(violations or missed or not all(counts[promise] for promise in promises))


if __name__ == "__main__":
    sys.exit(main())
