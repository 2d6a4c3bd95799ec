"""Evaluates the alert rules with promtool, on series with one sample per minute."""

import json
import re
import subprocess
from pathlib import Path

import pytest

RULES_PATH = Path(__file__).parents[1] / "alerts.yml"
ROOT_LEADER = 'piecelog_raft_has_leader{group="0",instance="a"}'
LOG_LEADER = 'piecelog_raft_has_leader{group="1",instance="b"}'
BACKLOG = "piecelog_storage_repair_backlog"
REPAIRED_BYTES = "piecelog_storage_repaired_bytes_total"
FAST_COMMITS = 'piecelog_request_duration_seconds_bucket{method="Commit",le="0.01"}'
HEALTHY_SERIES = {
    ROOT_LEADER: "1x30",
    LOG_LEADER: "1x30",
    BACKLOG: "0x30",
    REPAIRED_BYTES: "0x30",
    FAST_COMMITS: "0+100x30",
    FAST_COMMITS.replace("0.01", "1"): "0+100x30",
    FAST_COMMITS.replace("0.01", "+Inf"): "0+100x30",
    'up{job="piecelog"}': "1x30",
    "piecelog_cluster_down_nodes": "0x30",
    "piecelog_cluster_down_sites": "0x30",
    "piecelog_cluster_incomplete_sites": "0x30",
    "piecelog_cluster_raft_groups": "2x30",
    "piecelog_failed_disks": "0x30",
    'piecelog_log_disk_free_bytes{instance="b"}': "50x30",
    'piecelog_log_disk_size_bytes{instance="b"}': "100x30",
    "piecelog_raft_term": "1x30",
    "piecelog_ready": "1x30",
    "piecelog_storage_free_bytes": "5x30",
    "piecelog_storage_used_bytes": "5x30",
}

# The series that differ from the healthy ones, and the only alert that fires within 30 minutes.
CASES = {
    "healthy": ({}, None),
    "no leader": ({LOG_LEADER: "1x5 0x25"}, "GroupWithoutLeader"),
    "one replica lacks the leader": ({LOG_LEADER.replace('"b"', '"c"'): "0x30"}, None),
    "all replicas of a group down": ({LOG_LEADER: "1x5 stale"}, "GroupWithoutLeader"),
    "all nodes down": (
        dict.fromkeys([ROOT_LEADER, LOG_LEADER, "piecelog_cluster_raft_groups"], "1x5 stale"),
        "GroupWithoutLeader",
    ),
    "scrape fails": ({'up{job="piecelog"}': "1x5 0x25"}, "NodeDown"),
    "no heartbeats": ({"piecelog_cluster_down_nodes": "0x5 1x25"}, "NodeDown"),
    "site down": ({"piecelog_cluster_down_sites": "0x5 1x25"}, "SiteLost"),
    "site excluded": ({"piecelog_cluster_incomplete_sites": "0x5 1x25"}, "SiteLost"),
    "restart": ({"piecelog_ready": "1x5 0x5 1x20"}, None),
    "never ready": ({"piecelog_ready": "0x30"}, "NodeNotReady"),
    "full storage disk": ({"piecelog_storage_used_bytes": "95x30"}, "DiskAlmostFull"),
    "full log disk": ({'piecelog_log_disk_free_bytes{instance="b"}': "5x30"}, "DiskAlmostFull"),
    "failed disk": ({"piecelog_failed_disks": "1x30"}, "DiskFailed"),
    "slow commits": ({FAST_COMMITS: "0+90x30"}, "SlowWrites"),
    "elections": ({"piecelog_raft_term": "1+1x30"}, "FrequentElections"),
    "new node": ({BACKLOG: "_x20 9x10", REPAIRED_BYTES: "_x20 0x10"}, None),
    "short repair": ({BACKLOG: "9x13 0x16"}, None),
    "long repair": ({BACKLOG: "9x30", REPAIRED_BYTES: "0+6000000000x30"}, "RepairBacklog"),
    "stalled repair": ({BACKLOG: "9x30"}, "RepairBacklog"),
}


@pytest.mark.parametrize(("changes", "expected"), CASES.values(), ids=CASES)
def test_only_the_expected_alert_fires(tmp_path, changes, expected):
    query = {
        "expr": 'group by (alertname) (max_over_time(ALERTS{alertstate="firing"}[30m]))',
        "eval_time": "30m",
        "exp_samples": [],
    }
    if expected:
        query["exp_samples"].append({"labels": f'{{alertname="Piecelog{expected}"}}', "value": 1})
    series = [{"series": name, "values": text} for name, text in (HEALTHY_SERIES | changes).items()]
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [query]}
    path = tmp_path / "test.yml"
    path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)


def test_every_rule_is_valid_and_has_a_case():
    subprocess.run(["promtool", "check", "rules", RULES_PATH], check=True)
    names = re.findall(r"alert: Piecelog(\w+)", RULES_PATH.read_text())
    assert {*names, None} == {expected for _, expected in CASES.values()}
