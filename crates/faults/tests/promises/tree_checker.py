"""Checks directory tags and the targets of sync against the states of a tree that one thread changes."""

import math

import numpy as np
from cells import compress_tokens, expand_runs, make_tokens

CHANGES = ("create", "write", "tag-file", "remove", "rename")


class History:
    """`states` has [earliest start, latest end, {path: file}], and `versions[file]` the same with runs of tokens."""

    def __init__(self, calls):
        self.states, self.versions, self.file_tags = [[-math.inf, math.inf, {}]], {}, {}
        for call in calls:
            if call["kind"] in CHANGES:
                self.apply_change(call)

    def apply_change(self, call):
        files, kind, name = dict(self.states[-1][2]), call["kind"], call["name"]
        if kind == "tag-file":
            self.file_tags[f"tag-{call['id']}"] = files[name], self.versions[files[name]][-1][2]
            return
        if kind == "write":
            ((offset, length),) = call["ranges"]
            content = expand_runs(self.versions[files[name]][-1][2])
            content = np.pad(content, (0, max(0, offset + length - len(content))))
            content[offset : offset + length] = make_tokens(call["id"], length)
            append_state(self.versions[files[name]], call, compress_tokens(content))
            return
        if kind == "create":
            files[name] = call["id"]
            self.versions[call["id"]] = [[call["start"], math.inf, []]]
        elif kind == "remove":
            del files[name]
        else:
            for path in [path for path in files if path.split("/")[0] == name or path == name]:
                files[call["target"] + path.removeprefix(name)] = files.pop(path)
        append_state(self.states, call, files)

    def is_tree_possible(self, contents, call):
        return any(
            files.keys() == contents.keys()
            and all(
                contents[path] in list_values(self.versions[file], call)
                for path, file in files.items()
            )
            for files in list_values(self.states, call)
        )


def append_state(states, call, value):
    states[-1][1] = call["end"]
    states.append([call["start"], math.inf, value])


def list_values(states, call):
    """Returns the values that can have been current at some instant during the call."""
    return [value for start, end, value in states if start < call["end"] and call["start"] < end]


def list_selectable_tags(call, calls):
    """Returns the names that the call can have selected. Later tags have greater names."""
    if call["name"]:
        return [call["name"]]
    tags = [other for other in calls if other["kind"] == "tag" and other["start"] < call["end"]]
    floor = max((tag["name"] for tag in tags if tag["end"] < call["start"]), default="")
    return [tag["name"] for tag in tags if tag["name"] >= floor]


def is_removal_error(call, calls):
    names = list_selectable_tags(call, calls)
    return call["error"] in (
        "VersionExpiredError",
        "VersionNotFoundError",
        "ESTALE",
    ) and any(
        other["kind"] == "untag" and other["name"] in names and other["start"] < call["end"]
        for other in calls
    )


def is_source_read(call):
    return call["name"] and not call["is_copy"] and "method" not in call


def check_tree(calls, report):
    history, tagged_trees = History(calls), {}
    tags = {call["name"]: call for call in calls if call["kind"] == "tag"}
    reads = [call for call in calls if call["kind"] == "read-tree" and "files" in call]
    for call in reads:
        if is_source_read(call) and call["name"] not in tagged_trees:
            tagged_trees[call["name"]] = call["files"]
            is_possible = history.is_tree_possible(call["files"], tags[call["name"]])
            report.check("Trees", is_possible, "no state during the addition of the tag", call)
    for call in reads:
        report.statistics["tags read at the target of sync"] += bool(call.get("is_copy"))
        report.check(
            "Sync" if call.get("is_copy") else "TreeCopies" if "method" in call else "Trees",
            call["files"] in map(tagged_trees.get, list_selectable_tags(call, calls)),
            "differs from the first read of the tag",
            call,
        )
    contents = {str(runs) for versions in history.versions.values() for *_, runs in versions}
    final_files = history.states[-1][2]
    expected_state = {
        "files": {path: history.versions[file][-1][2] for path, file in final_files.items()},
        "tags": sorted(tags.keys() - {call["name"] for call in calls if call["kind"] == "untag"}),
        "file_tags": {
            path: sorted(name for name, (other, _) in history.file_tags.items() if other == file)
            for path, file in final_files.items()
        },
    }
    for call in calls:
        if "result" in call:
            expected = "ESTALE" if call["mount"] else "VersionExpiredError"
            report.check("Trees", call["result"] == expected, f"expected {expected}", call)
        if call["kind"] == "read-copy":
            report.check(
                "Sync",
                call["runs"] == history.file_tags[call["name"]][1]
                if call["name"]
                else str(call["runs"]) in contents,
                "no version of the source",
                call,
            )
    for is_copy, promise in enumerate(["Trees", "Sync"]):
        state = next(
            (call for call in calls if call["kind"] == "read-final" and call["is_copy"] == is_copy),
            {},
        )
        for key, expected in expected_state.items():
            message = f"the final {key} differ from {expected}"
            report.check(promise, state.get(key) == expected, message, {key: state.get(key)})


def is_tree_read(call):
    return call["kind"] == "read-tree" and len(call.get("files", {})) > 1


def is_first_read(call, calls):
    return call is next(
        other for other in calls if other["kind"] == "read-tree" and other["name"] == call["name"]
    )


def omit_file(call, _):
    return {"files": dict(list(call["files"].items())[1:])}


def omit_acknowledged_write(call, calls):
    """Returns one file to a version that a write had replaced before the addition of the tag."""
    tag = next(other for other in calls if other["kind"] == "tag" and other["name"] == call["name"])
    for versions in History(calls).versions.values():
        old = [runs for _, end, runs in versions if end < tag["start"]]
        for path, runs in call["files"].items():
            if old and runs and runs in list_values(versions, tag):
                return {"files": call["files"] | {path: old[-1]}}
    return None


def mix_tags(call, calls):
    for other in calls:
        for path, runs in other["files"].items() if is_tree_read(other) else []:
            if call["files"].get(path, runs) != runs:
                return {"files": call["files"] | {path: runs}}
    return None


def select_old_tag(call, calls):
    names = list_selectable_tags(call, calls)
    reads = [other for other in calls if is_tree_read(other) and other["name"]]
    old = [other["files"] for other in reads if other["name"] < min(names)]
    current = [other["files"] for other in reads if other["name"] in names]
    return next(({"files": files} for files in reversed(old) if files not in current), None)


def is_named_source_read(call):
    return is_tree_read(call) and is_source_read(call)


PLANTED_ERRORS = [
    (description, promise, "/trees", predicate, get_changes)
    for description, promise, predicate, get_changes in [
        (
            "directory tag has a file twice",
            "Trees",
            lambda call: is_named_source_read(call) and call["role"] == "final",
            lambda call, _: {"files": call["files"] | {"w": next(iter(call["files"].values()))}},
        ),
        (
            "directory tag lacks an acknowledged write",
            "Trees",
            is_named_source_read,
            lambda call, calls: (
                omit_acknowledged_write(call, calls) if is_first_read(call, calls) else None
            ),
        ),
        (
            "mixed selection",
            "Trees",
            lambda call: is_tree_read(call) and not call["name"],
            mix_tags,
        ),
        (
            "old selection",
            "Trees",
            lambda call: is_tree_read(call) and not call["name"],
            select_old_tag,
        ),
        (
            "a removed tag is an absent file",
            "Trees",
            lambda call: "result" in call,
            lambda *_: {"result": "NotFoundError"},
        ),
        (
            "partial clone of a tree",
            "TreeCopies",
            lambda call: is_tree_read(call) and call.get("method") == "clone",
            omit_file,
        ),
        (
            "restore keeps a new file",
            "TreeCopies",
            lambda call: is_tree_read(call) and call.get("method") == "restore",
            lambda call, _: {"files": call["files"] | {"new/file": []}},
        ),
        (
            "partial tag at the target",
            "Sync",
            lambda call: is_tree_read(call) and call.get("is_copy"),
            omit_file,
        ),
        (
            "tag at the target expires early",
            "Errors",
            lambda call: is_tree_read(call) and call.get("is_copy") and call["role"] == "final",
            lambda call, _: {"error": "VersionExpiredError", "end": call["start"] + 0.1},
        ),
        (
            "mixed tag at the target",
            "Sync",
            lambda call: is_tree_read(call) and call.get("is_copy"),
            mix_tags,
        ),
        (
            "torn version at the target",
            "Sync",
            lambda call: call["kind"] == "read-copy" and call["runs"],
            lambda call, _: {"runs": call["runs"] + [[0, 1]]},
        ),
        (
            "last pass omits a tag",
            "Sync",
            lambda call: call["kind"] == "read-final" and call["is_copy"],
            lambda call, _: {"tags": call["tags"][:-1]},
        ),
    ]
]
