"""The arguments, the connection and the record of one client process."""

import errno
import itertools
import json
import os
import sys
import time
import traceback

from cells import decode_cells

import piecelog

WORK_DIRECTORY, SEED, PROCESS_INDEX, ROLE = (
    sys.argv[1],
    int(sys.argv[2]),
    int(sys.argv[3]),
    sys.argv[4],
)
MOUNTS = ("plain", "writeback", "writeback2")
call_ids = itertools.count((PROCESS_INDEX << 24) + 1)
record = os.open(
    f"{WORK_DIRECTORY}/record/{ROLE}-{PROCESS_INDEX}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND
)
client = piecelog.connect(timeout=0.3 if ROLE == "minority" else 60.0)


def is_running():
    return not any(os.path.exists(f"{WORK_DIRECTORY}/{name}") for name in ("stop", f"stop-{ROLE}"))


def record_call(kind, path, function, **arguments):
    """Records the request before function(call_id) runs, and the response afterwards. Returns the response."""
    call_id = next(call_ids)
    request = dict(
        id=call_id,
        role=ROLE,
        process=PROCESS_INDEX,
        kind=kind,
        path=path,
        start=time.monotonic(),
        **arguments,
    )
    os.write(record, (json.dumps(request) + "\n").encode())
    try:
        response = function(call_id) or {}
    except piecelog.Error as error:
        response = {"error": type(error).__name__, "message": str(error)}
    except OSError as error:
        statement = traceback.extract_tb(error.__traceback__)[-1].line
        response = {"error": errno.errorcode[error.errno], "statement": statement}
    response.setdefault("end", time.monotonic())
    if "data" in response:
        response["runs"] = decode_cells(response.pop("data"))
    os.write(record, (json.dumps(dict(id=call_id, **response)) + "\n").encode())
    return response
