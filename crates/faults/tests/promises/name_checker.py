"""Checks the calls on the names of one directory against a sequential model."""

from linearizability import check_linearizability


def matches_inode(entry, inode):
    """`inode` is None for a symbolic link."""
    if inode is None:
        return entry[0] == "link"
    return entry[0] == "file" and (entry[1] < 0 or entry[1] == inode)


def apply_name_call(state, call):
    """The state is a set of (name, entry). An entry is ("file", inode or negative call ID if unknown, mode), ("link", target) or ("directory",)."""
    names, kind = dict(state), call["kind"]
    entry, result, is_unknown = names.get(call.get("name")), call.get("error"), call.get("optional")
    if kind == "list":
        return [state] * (
            sorted(names) == call["names"]
            and all(
                matches_inode(names[name], inode) for name, inode in call.get("inodes", {}).items()
            )
        )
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
            else not result and matches_inode(entry, call.get("inode"))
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
