"""Checks the data calls of mounts, which return no version numbers."""

import itertools

import numpy as np
from linearizability import check_linearizability
from record import (
    MUTATIONS,
    WRITE_BACK_MOUNTS,
    apply_mutation,
    is_buffer_loss_allowed,
    is_outcome_unknown,
    matches_content,
)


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
        elif call["kind"] == "truncate" and is_outcome_unknown(call):
            checked.append(dict(call, optional=True, end=call["end"] + 10))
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


def check_unlinked_files(calls, report):
    for call in calls:
        if "error" not in call:
            report.check(
                "Unlinked",
                call["runs"] == [[call["id"] << 16, call["cell_count"]]]
                and call["link_count"] == 0,
                "wrong content or link count",
                call,
            )


def check_locked_updates(calls, report):
    """Each holder reads the cell of the previous one. A failed call can have left its cell, or zeros."""
    holders = sorted(
        (call for call in calls if "error" not in call), key=lambda call: call["lock_interval"]
    )
    for previous, call in itertools.pairwise(holders):
        release, acquisition = previous["lock_interval"][1], call["lock_interval"][0]
        report.check("Locks", release < acquisition, "two holders at once", call)
        tokens = [previous["id"] << 16]
        for other in calls:
            if "error" in other and other["start"] < acquisition and release < other["end"]:
                tokens += [0, other["id"] << 16]
        is_current = any(call["runs"] == [[token, 1]] for token in tokens)
        report.check("Locks", is_current, f"misses the update of call {previous['id']}", call)
