"""Records all interfaces on the same files while nodes, mounts and gateways fail."""

import json
import math
import subprocess

import pytest

INTERFACES = ["rust", "python", "mount", "http"]

# One worker runs all tests, so that the history is recorded once.
pytestmark = pytest.mark.xdist_group("interfaces")


@pytest.fixture(scope="module")
def history_text(tmp_path_factory):
    directory = tmp_path_factory.mktemp("faults") / "output"
    command = ["piecelog-faults", "run", "--interfaces", "python,mount,http", "--rate", "50"]
    command += ["--faults", "kill,pause,cut-off,kill-all", "--max-fault-duration", "5s"]
    command += ["--service-fault-interval", "10s", "--output-directory", directory]
    subprocess.run(command, check=True)
    return "".join(path.read_text() for path in directory.glob("history-*.jsonl"))


@pytest.fixture
def history(history_text):
    return [json.loads(line) for line in history_text.splitlines()]


def check_history(history):
    command = ["piecelog", "check", "--json", "--clock-skew", "100us", "/dev/stdin"]
    text = "\n".join(map(json.dumps, history))
    result = subprocess.run(command, input=text, text=True, capture_output=True, check=False)
    return json.loads(result.stdout)


def list_operations(history):
    return [entry["operation"] for entry in history if "operation" in entry]


def list_successes(history, interface, call_name):
    """Yields each successful call on a shared file, as the operation, its fields and its reply."""
    for operation in list_operations(history):
        reply = operation["outcome"].get("ok") or operation["outcome"].get("unnumbered")
        is_shared = operation["path"].startswith("/check/file-")
        if (
            reply
            and is_shared
            and operation["interface"] == interface
            and call_name in operation["call"]
        ):
            yield operation, operation["call"][call_name], reply


def is_followed_by_read(history, write):
    """Whether a later read returns the file's size, which no call in between can have reduced."""
    end_times_us = [
        read["end_us"]
        for read, call, _ in list_successes(history, "rust", "read")
        if (read["path"], call["selector"]) == (write["path"], "latest")
        and read["start_us"] > write["end_us"] + 1000
    ]
    return bool(end_times_us) and not any(
        operation["path"] == write["path"]
        and any(name in operation["call"] for name in ["truncate", "replace", "restore"])
        and write["start_us"] - 1000 < operation["end_us"]
        and operation["start_us"] < min(end_times_us) + 1000
        for operation in list_operations(history)
    )


def measure_distance_to_unknown_write(unknown_writes, write):
    """Returns the time from `write` to the nearest write of its file with an unknown outcome."""
    distances_us = [
        max(other["start_us"] - write["end_us"], write["start_us"] - other["end_us"], 0)
        for other in unknown_writes
        if other["path"] == write["path"]
    ]
    return min(distances_us, default=math.inf)


def list_unknown_writes(history):
    return [
        operation
        for operation in list_operations(history)
        if operation["outcome"].get("error", {}).get("kind") == "OutcomeUnknown"
        and any(name in operation["call"] for name in ["write", "append", "truncate", "replace"])
    ]


def assert_violation(history, promises, text=""):
    violations = check_history(history)["violations"]
    assert any(item["promise"] in promises and text in item["message"] for item in violations)


def test_promises_hold_through_every_interface(history):
    report = check_history(history)
    assert report["violation_count"] == 0
    assert report["unverified_read_count"] == 0 < report["verified_read_count"]
    assert any(
        operation.get("is_final") for operation, _, _ in list_successes(history, "rust", "read")
    )
    assert report["outcome_counts"]["buffered_write"]["Ok"] > 0
    for interface in INTERFACES:
        counts = report["interface_counts"][interface]
        assert counts["read_count"] > 0
        assert (counts["write_count"] > 0) == (interface != "http")


@pytest.mark.parametrize("interface", INTERFACES)
def test_one_wrong_read_is_detected(history, interface):
    reads = [item for item in list_successes(history, interface, "read") if item[2].get("data")]
    operation, _, reply = min(reads, key=lambda item: item[0]["end_us"])
    reply["data"][-1][0] = (reply["data"][-1][0] + 1) % 251
    assert_violation(history, {"P2", "P4"}, f"{operation['start_us']}..")


@pytest.mark.parametrize("interface", INTERFACES)
def test_one_stale_read_is_detected(history, interface):
    """The first read that returned written bytes is repeated, with the same reply, near the end."""
    reads = [
        operation
        for operation, call, reply in list_successes(history, interface, "read")
        if call["selector"] == "latest" and call["offset"] == 0 and len(reply.get("data", [])) > 1
    ]
    read = min(reads, key=lambda operation: operation["end_us"])
    later_reads = list_successes(history, "rust", "read")
    time_us = max(
        operation["start_us"] - 1000
        for operation, call, _ in later_reads
        if operation["path"] == read["path"] and call["selector"] == "latest"
    )
    # The checker attributes a stale final read to P1.
    fields = {"start_us": time_us, "end_us": time_us, "is_final": False}
    history.append({"operation": {**read, **fields}})
    assert_violation(history, {"P2", "P3"}, f"{time_us}..")


@pytest.mark.parametrize("interface", INTERFACES[:-1])
@pytest.mark.parametrize("is_beside_fault", [False, True])
def test_one_lost_write_is_detected(history, interface, is_beside_fault):
    """A second write is acknowledged in the same way as a real one, but never creates a version."""
    writes = [operation for operation, _, _ in list_successes(history, interface, "write")]
    unknown_writes = list_unknown_writes(history)
    assert unknown_writes
    writes.sort(
        key=lambda write: measure_distance_to_unknown_write(unknown_writes, write),
        reverse=not is_beside_fault,
    )
    # Without a read, an unnumbered write may legally take the version of an unknown outcome.
    write = next(write for write in writes if is_followed_by_read(history, write))
    call = {"write": {"ranges": [[1 << 20, [[1, 1, 10]]]]}}
    history.append({"operation": {**write, "call": call}})
    assert_violation(history, {"P1", "P2", "P4"}, write["path"])
