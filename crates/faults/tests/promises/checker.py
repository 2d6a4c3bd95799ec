"""Checks a record against each promise, and then checks that planted errors are detected. Usage: checker.py RECORD_DIRECTORY LAYOUT."""

import collections
import math
import sys
from concurrent.futures import ProcessPoolExecutor

import tree_checker
from error_checker import is_error_explained
from mount_checker import check_locked_updates, check_mixed_file, check_unlinked_files
from name_checker import check_names
from planted_errors import generate_planted_errors
from record import Report, is_in_minority, load_record
from version_checker import (
    check_ranks,
    check_retention_and_conditions,
    check_trash,
    check_version_order,
    replay_versions,
)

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
    "Watch": "a watch reports increasing versions",
    "Selectors": "NAME@VERSION on a mount, and its copy by copy_file_range, equal a replay",
    "Locks": "exclusive locks exclude other mounts, and each holder reads the update of the last",
    "TreeCopies": "the clone of a tree appears whole; a clone and a restored tree equal the tag",
    "Quotas": "no append passes the limit, none is refused below it, and refused ones have no effect",
    "Errors": "each error is explained by a fault or another call",
}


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


def check_quotas(calls, report):
    for call in calls:
        if "error" not in call:
            free_cell_count = call["limit"] - sum(call["sizes"])
            report.check("Quotas", free_cell_count >= 0, "exceeds the limit", call)
            is_exact = call["sizes"][:-1] == call["acknowledged_sizes"]
            report.check("Quotas", is_exact, "sizes differ from the acknowledged appends", call)
            # The buffer of a mount can take a part of the quota and then be lost.
            is_full = call["mount"] or free_cell_count < min(call["lengths"])
            report.check("Quotas", is_full, "refused an append that fits", call)


def check_path(path, calls, events):
    report = Report()
    for call in calls:
        if "error" in call:
            report.check(
                "Errors", is_error_explained(call, calls, events), "unexplained error", call
            )
        if is_in_minority(call, events):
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
    if path.startswith("/locks"):
        check_locked_updates(calls, report)
        return report
    if path == "/quotas":
        check_quotas(calls, report)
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
