# Example Prometheus alert rules. They assume that the job "piecelog" scrapes the metrics_address
# of every node.
groups:
  - name: piecelog
    rules:
      # A group whose replicas are all down has no series, which the last two conditions detect.
      - alert: PiecelogGroupWithoutLeader
        expr: >
          max by (group) (piecelog_raft_has_leader) == 0
          or count(max by (group) (piecelog_raft_has_leader)) < max(piecelog_cluster_raft_groups)
          or absent(piecelog_raft_has_leader)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: >-
            {{ with $labels.group }}Raft group {{ . }} has no leader.
            {{- else }}All replicas of a Raft group are down.{{ end }} Run `piecelog status`.

      - alert: PiecelogSiteLost
        expr: max(piecelog_cluster_down_sites) > 0 or max(piecelog_cluster_incomplete_sites) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: A site is down or lacks data, so the loss of another is not survived. Run `piecelog status`.

      - alert: PiecelogNodeDown
        expr: up{job="piecelog"} == 0 or max(piecelog_cluster_down_nodes) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A node is down, so its groups tolerate no further failure until it is replaced.

      - alert: PiecelogNodeNotReady
        expr: piecelog_ready == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not caught up. /health/ready lists the reasons."

      - alert: PiecelogDiskAlmostFull
        expr: >
          piecelog_storage_free_bytes
          / (piecelog_storage_free_bytes + piecelog_storage_used_bytes) < 0.1
          or piecelog_log_disk_free_bytes / piecelog_log_disk_size_bytes < 0.1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} will soon refuse writes. Remove files or tags, or add nodes."

      - alert: PiecelogDiskFailed
        expr: piecelog_failed_disks > 0
        labels: { severity: warning }
        annotations:
          summary: "A disk of {{ $labels.instance }} has failed. `piecelog status` names it."

      - alert: PiecelogSlowWrites
        expr: >
          histogram_quantile(0.99, sum by (instance, method, le)
          (rate(piecelog_request_duration_seconds_bucket{method=~"Commit|UploadPart"}[5m]))) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The p99 of {{ $labels.method }} on {{ $labels.instance }} is above 50 ms.

      - alert: PiecelogFrequentElections
        expr: max by (group) (changes(piecelog_raft_term[10m])) > 5
        labels: { severity: warning }
        annotations:
          summary: Raft group {{ $labels.group }} keeps changing its leader.

      - alert: PiecelogRepairBacklog
        expr: piecelog_storage_repair_backlog > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has lacked copies of pieces for 15 minutes."
