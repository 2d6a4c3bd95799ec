"""Decides whether a fault or another call explains an error, as the manual describes."""

import tree_checker
from record import MUTATIONS, is_buffer_loss_allowed
from version_checker import RETENTION_WINDOW

SYNC_PROCESSES = {"/trees/direct": "sync-store", "/trees/archived": "sync-restore"}
# The errors other than EIO of a call that is in progress when its mount crashes.
CRASH_ERRORS = {
    "EPERM": ("read", "use-unlinked", "locked-update", "read-tree"),
    "ESTALE": ("list", "read-tree"),
}


def is_concurrent(call, event):
    return event["start"] < call["end"] and call["start"] < event["end"]


def is_buffer_lost(call, calls, event):
    """Whether `event` can have discarded a write of the descriptor of `call`.

    All calls fail after a loss, so none that began after `event` may have succeeded.
    """
    earlier_calls = [
        other
        for other in calls
        if other.get("descriptor") == call["descriptor"] and other["start"] <= call["start"]
    ]
    has_uncommitted_write = False
    for other in earlier_calls:
        if other["start"] > event["end"]:
            if "error" not in other:
                return False
        elif other["kind"] in MUTATIONS:
            has_uncommitted_write = True
        elif other["kind"] == "fsync" and "error" not in other:
            has_uncommitted_write = False
    return has_uncommitted_write and event["start"] < call["end"]


def is_own_loss(call, calls, events):
    return "error" in call and any(is_buffer_lost(call, calls, event) for event in events)


def is_unreported_loss_pending(call, calls, events):
    """Whether `call` is the first `fsync` of its mount and file since another descriptor lost its buffer."""
    earlier_calls = [
        other for other in calls if other["role"] == call["role"] and other["start"] < call["start"]
    ]
    last_fsync_start = max(
        (other["start"] for other in earlier_calls if other["kind"] == "fsync"), default=0
    )
    reported_descriptors = {call["descriptor"]} | {
        other["descriptor"]
        for other in earlier_calls
        if other["kind"] == "fsync" and is_own_loss(other, calls, events)
    }
    return any(
        other.get("error") == call["error"]
        and other.get("descriptor", call["descriptor"]) not in reported_descriptors
        and other["start"] > last_fsync_start
        and is_own_loss(other, calls, events)
        for other in earlier_calls
    )


def is_mount_error_explained(call, calls, events):
    error, mount = call["error"], call.get("mount", call["role"])
    events = [event for event in events if event["target"] == mount]
    if any(event["fault"] == "kill-mount" and is_concurrent(call, event) for event in events) and (
        error == "EIO" or call["kind"] in CRASH_ERRORS.get(error, ())
    ):
        return True
    if error not in ("EIO", "ESTALE"):
        return False
    # A crash gives EIO, and a buffer that the log group has taken back gives ESTALE.
    losses = [
        event
        for event in filter(is_buffer_loss_allowed, events)
        if (event["fault"] == "kill-mount") == (error == "EIO")
    ]
    if "descriptor" not in call:
        # Such a call opens, writes and closes a file.
        return call.get("has_writes") and any(is_concurrent(call, event) for event in losses)
    if call["kind"] == "fsync" and is_unreported_loss_pending(call, calls, losses):
        return True
    follows_failed_write = call["kind"] == "close" and any(
        other.get("descriptor") == call["descriptor"]
        and other["kind"] in MUTATIONS
        and "error" in other
        for other in calls
    )
    return follows_failed_write or any(is_buffer_lost(call, calls, event) for event in losses)


def is_copied_tag_replaced(call, calls, events):
    """A sync that is killed after it has added a tag replaces it. The first one outlasts that by the retention window."""
    tag = next(other for other in calls if other["kind"] == "tag" and other["name"] == call["name"])
    return call["end"] - call["start"] > RETENTION_WINDOW and any(
        event["target"] == SYNC_PROCESSES[call["path"]]
        and is_concurrent(tag | {"end": call["end"] - RETENTION_WINDOW}, event)
        for event in events
    )


def is_error_explained(call, calls, events):
    error, role, kind = call["error"], call["role"], call["kind"]
    if error == "NoResponse":
        return any(call["process"] in event.get("killed_processes", []) for event in events)
    if error in ("UnavailableError", "OutcomeUnknownError"):
        return role == "minority" and call["end"] - call["start"] > 0.25
    if call["path"].startswith("/versioned") and error.endswith("Error"):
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
        return call.get("method") != "restore"
    if (kind, error) == ("read-tree", "VersionExpiredError") and call.get("is_copy"):
        return is_copied_tag_replaced(call, calls, events)
    if call["path"].startswith("/names") and (
        error in ("ENOENT", "EEXIST", "NotFoundError", "AlreadyExistsError")
        or (error, kind) == ("EINVAL", "readlink")
    ):
        return True
    if (error, kind) == ("FstatENOENT", "read"):
        # A mount can lose a file that it has just opened read-only, together with the lease of its name cache.
        # A fault of a log node also ends that lease.
        return any(
            (event["target"] == role or "log" in str(event["target"]))
            and is_concurrent(call, event | {"end": event["end"] + 2})
            for event in events
        )
    return is_mount_error_explained(call, calls, events)
