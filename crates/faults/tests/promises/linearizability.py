"""Searches for a sequential order of concurrent calls that a model accepts."""

import math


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
