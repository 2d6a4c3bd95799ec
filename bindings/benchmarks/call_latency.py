"""Print the median time of one call, in microseconds, for compare.py.

Usage: call_latency.py write|read PATH BYTE_COUNT CALL_COUNT
"""

import statistics
import sys
import timeit

import numpy as np

import piecelog

operation, path, byte_count, call_count = sys.argv[1:]
buffer = np.full(int(byte_count), operation == "write", np.uint8)
with piecelog.connect() as client, client.pin(path) as snapshot:
    method = snapshot.file.write if operation == "write" else snapshot.read_into
    durations = timeit.repeat(lambda: method(0, buffer), repeat=int(call_count), number=1)
assert (buffer == 1).all()
print(round(statistics.median(durations) * 1e6))
