"""Corrupts copies of a record, to show that each rule of the checker can fail."""

import math

import tree_checker
from cells import compress_tokens, expand_runs
from record import is_buffer_loss_allowed, is_in_minority


def select_calls(*keys, **values):
    """Returns a predicate for the calls that have all `keys` and `values`. None matches an absent key."""
    return lambda call: (
        all(key in call for key in keys)
        and all(call.get(key) == value for key, value in values.items())
    )


def select_whole_reads(**values):
    predicate = select_calls("runs", offset=0, selector=None, **values)
    return lambda call: (
        predicate(call)
        and call["length"] in (None, 1060, 1100, 1300, 3500)
        and not call.get("stale")
    )


def set_values(**changes):
    """Returns a corruption that sets keys of a call. An Ellipsis deletes its key."""
    return lambda *_: changes


def add_to_value(key, amount):
    return lambda call, _: {key: call[key] + amount}


def list_readers(call, calls):
    return [
        other
        for other in calls
        if any(token >> 16 == call["id"] for token, _ in other.get("runs", []))
    ]


def get_older_read(call, calls):
    is_own_read = select_whole_reads(process=call["process"])
    older = [other for other in calls if is_own_read(other) and other["end"] < call["start"]]
    for other in reversed(older):
        if other["runs"] != older[-1]["runs"]:
            return {key: other[key] for key in ("runs", "version") if key in other}
    return None


def get_older_stale_read(call, calls):
    return (changes := get_older_read(call, calls)) and changes | {"stale": True}


def tear_write(call, _):
    if not len(tokens := expand_runs(call["runs"])):
        return None
    tokens[len(tokens) // 2] ^= 1 << 15
    return {"runs": compress_tokens(tokens)}


def zero_content(call, calls):
    if any(map(select_calls("content", version=call["version"]), calls)):
        return None
    return {"runs": [[0, sum(count for _, count in call["runs"])]]}


def refuse_visible_write(call, calls):
    return {"error": "UnavailableError", "version": ...} if list_readers(call, calls) else None


def invent_committed_append(call, calls):
    """Turns a write before a successful fsync into an append, which no read contains."""
    later = [
        other for other in calls if other["role"] == "writeback" and other["start"] > call["start"]
    ]
    if later and later[0]["kind"] in ("fsync", "close") and "error" not in later[0]:
        return {"kind": "append", "length": 1, "ranges": ...}
    return None


def reorder_write(call, calls):
    """Delays a write until after a read that shows it."""
    for read in list_readers(call, calls):
        return {"start": read["end"] + 0.001, "end": read["end"] + 0.002}
    return None


def set_values_between_changes(**changes):
    """Like set_values, for a call that is concurrent with no change of a name."""

    def corrupt_call(call, calls):
        for other in calls:
            is_change = "target" in other and other["kind"] != "readlink"
            if is_change and other["start"] < call["end"] and call["start"] < other["end"]:
                return None
        return changes

    return corrupt_call


def repeat_watched_version(call, calls):
    return {"version": next(other["version"] for other in calls if other["kind"] == "watch")}


def acquire_held_lock(call, calls):
    intervals = [other["lock_interval"] for other in calls if "lock_interval" in other]
    start, end = max(interval for interval in intervals if interval < call["lock_interval"])
    return {"lock_interval": [(start + end) / 2, call["lock_interval"][1]]}


def omit_appended_cell(call, _):
    return {"sizes": [call["sizes"][0] - 1, *call["sizes"][1:]]}


def list_corruptions(events):
    """Returns (description, promise that must fail, part of a path, predicate, corruption)."""
    select_writes = lambda **values: select_calls(kind="write", error=None, **values)
    plain_reads, file_entries = select_whole_reads(role="plain"), select_calls(entry="file")
    losses = [event for event in events if is_buffer_loss_allowed(event)]

    def delay_error(call, calls):
        """Fails a call after another one of its descriptor has succeeded since the last fault."""
        ends = [event["end"] for event in losses if event["start"] < call["end"]]
        own_calls = filter(select_calls(descriptor=call["descriptor"], error=None), calls)
        is_late = any(
            max(ends, default=math.inf) < other["start"] < call["start"] for other in own_calls
        )
        return {"error": "EIO"} if is_late else None

    def repeat_loss_report(call, calls):
        """Fails an fsync although the previous one of its mount has succeeded since the last fault."""
        ends = [event["end"] for event in losses if event["start"] < call["end"]]
        fsyncs = filter(select_calls(role=call["role"], kind="fsync", error=None), calls)
        is_late = any(
            max(ends, default=math.inf) < other["start"] < call["start"]
            and other["descriptor"] == call["descriptor"]
            for other in fsyncs
        )
        return {"error": "EIO"} if is_late else None

    # fmt: off
    return [
        ("lost write in the final read", "P1", "hot2", select_whole_reads(role="final"), add_to_value("version", -5)),
        ("duplicate version", "P1", "hot2", select_writes(), add_to_value("version", -1)),
        ("one wrong cell", "P2", "collective", select_calls("runs", selector="step-2"), tear_write),
        ("wrong append offset", "P2", "hot2", select_calls("offset", kind="append"), add_to_value("offset", 0.5)),
        ("old latest read", "P3", "hot2", select_whole_reads(), get_older_read),
        ("stale read goes back", "P3", "hot2", select_whole_reads(), get_older_stale_read),
        ("refused write is visible", "P4", "quiet", select_writes(), refuse_visible_write),
        ("write in a minority", "P5", "hot", lambda call: call["kind"] in ("write", "append", "stat") and is_in_minority(call, events), set_values(error=...)),
        ("tagged version expired", "Retention", "quiet", select_calls(held="tag"), set_values(error="VersionExpiredError")),
        ("wrong clone", "Copies", "clone", select_calls(kind="read", version=1), tear_write),
        ("zeros after sealing", "Sealing", "quiet", select_whole_reads(), zero_content),
        ("empty diff", "Conditions", "/versioned", lambda call: "byte_ranges" in call and call["old"] != call["new"], set_values(byte_ranges=[])),
        ("missed conflict", "Conditions", "hot2", lambda call: "since" in call and "version" in call and call["ranges"][0][1] > 5, set_values(since=0)),
        ("ranks disagree", "Collective", "collective", select_calls("rank"), add_to_value("version", -1)),
        ("replaced file is old", "Replacement", "published", plain_reads, get_older_read),
        ("old read on a mount", "Mount", "contended", plain_reads, get_older_read),
        ("buffered write is invisible", "WriteBack", "buffered0", plain_reads, get_older_read),
        ("append lost after fsync", "WriteBack", "buffered", select_writes(role="writeback"), invent_committed_append),
        ("writes out of order", "WriteBack", "buffered1", select_writes(role="writeback"), reorder_write),
        ("torn read through MPI-IO", "MpiIo", "mpi", select_calls("runs", role="mpi"), tear_write),
        ("cached absence", "Names", "/names/plain", file_entries, set_values_between_changes(error="ENOENT", entry=...)),
        ("cached name", "Names", "/names/plain", select_calls(kind="lstat", error="ENOENT"), set_values_between_changes(error=..., entry="link")),
        ("cached link count", "Names", "/names/plain", select_calls(link_count=1), set_values_between_changes(link_count=2)),
        ("cached mode", "Names", "/names/plain", file_entries, set_values_between_changes(mode=0o400)),
        ("cached absence after a partial fill", "Names", "/names/large", select_calls(kind="lstat-constant"), set_values(error="ENOENT", entry=...)),
        ("listing has another inode", "Names", "/names/python", lambda call: call.get("inodes"), lambda call, _: {"inodes": dict.fromkeys(call["inodes"], 1)}),
        ("tagged file is not in the trash", "Trash", "trash", select_calls("paths"), set_values(error="NotFoundError", paths=...)),
        ("tag lost in the trash", "Trash", "trash", select_calls("held", role="final"), set_values(selector="other")),
        ("wrong cell after the trash", "Trash", "trash", select_calls("runs", role="final"), tear_write),
        ("unlinked file is empty", "Unlinked", "/unlinked", select_calls("runs"), set_values(runs=[])),
        ("unlinked file has a link", "Unlinked", "/unlinked", select_calls("runs"), set_values(link_count=1)),
        ("watch repeats a version", "Watch", "hot2", select_calls(kind="watch"), repeat_watched_version),
        ("watch reports a future version", "P3", "hot2", select_calls(kind="watch"), add_to_value("version", 50)),
        ("page of another version", "Selectors", "hot2", select_calls("runs", role="plain", copy_version=None), tear_write),
        ("wrong cell in a copy", "Selectors", "hot", select_calls("copy_version"), tear_write),
        ("split copy", "Selectors", "hot", select_calls("copy_version"), set_values(copy_version=2)),
        ("two holders of a lock", "Locks", "/locks", select_calls("runs"), acquire_held_lock),
        ("lost update under a lock", "Locks", "/locks", select_calls("runs"), tear_write),
        ("quota exceeded", "Quotas", "/quotas", select_calls("sizes"), set_values(limit=1)),
        ("refusal below the quota", "Quotas", "/quotas", select_calls("sizes", mount=None), add_to_value("limit", 30)),
        ("acknowledged append is absent", "Quotas", "/quotas", select_calls("sizes"), omit_appended_cell),
        ("corruption error", "Errors", "quiet", select_whole_reads(), set_values(error="CorruptionError")),
        ("hang without a kill", "Errors", "quiet", select_whole_reads(), set_values(error="NoResponse")),
        ("replaced file is unusable", "Errors", "trash", select_calls(kind="read", role="changes"), set_values(error="NotFoundError")),
        ("EIO after a later success", "Errors", "buffered1", select_writes(role="writeback"), delay_error),
        ("loss reported after a successful fsync", "Errors", "buffered", select_calls(role="writeback", kind="fsync", error=None), repeat_loss_report),
        ("EIO of unlink without a crash", "Errors", "trash", select_calls(kind="remove"), set_values(kind="unlink", mount="writeback2", error="EIO")),
        *tree_checker.PLANTED_ERRORS,
    ]
    # fmt: on


def plant_error(files, path_part, predicate, corrupt_call):
    """Returns a path and its calls with one error, or (None, None) if no call is suitable."""
    for path, calls in files.items():
        matching = [call for call in calls if path_part in path and predicate(call)]
        for call in matching[len(matching) // 2 :]:
            if (changes := corrupt_call(call, calls)) is not None:
                changed = {
                    key: value for key, value in (call | changes).items() if value is not Ellipsis
                }
                return path, [changed if other is call else other for other in calls]
    return None, None


def generate_planted_errors(files, events):
    """Yields (description, promise that must fail, path, calls with one error)."""
    for description, promise, *arguments in list_corruptions(events):
        yield description, promise, *plant_error(files, *arguments)
    for promise in sorted({event["promise"] for event in events if "promise" in event}):
        start, end = next(event["outage"] for event in events if event.get("promise") == promise)
        calls = [
            call | {"end": max(call["end"], end)} if call["start"] > start else call
            for call in files["/probes"]
        ]
        yield f"no progress for {promise}", promise, "/probes", calls
