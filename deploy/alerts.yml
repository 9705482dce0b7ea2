# Prometheus alerts for Tenure. Each has an entry of the same name in docs/operate/runbook.md, and a test in
# alerts_test.yml. They assume one job for each cluster, with a name that begins with "tenure".
groups:
  - name: tenure
    rules:
      - alert: TenureNoLeader
        expr: max by (job) (up{job=~"tenure.*"}) unless on (job) tenure_is_leader == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No server leads. Leases are lapsing.

      - alert: TenureCallerAhead
        expr: sum by (job) (increase(tenure_callers_ahead_total[10m])) > 0
        labels: {severity: page}
        annotations:
          summary: A node has seen a revision that the cluster lacks. Acknowledged writes may have been lost.

      - alert: TenureShardsUnled
        expr: max by (job) (tenure_unled_shards) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have candidates and no holder."

      - alert: TenureNoFailureTolerated
        expr: max by (job) (tenure_failures_tolerated) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: One more failure would stop the cluster.

      - alert: TenureRenewalsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(tenure_wait_seconds_bucket{class="renewals"}[2m]))) > 0.25
        for: 5m
        labels: {severity: page}
        annotations:
          summary: One renewal in a hundred waits more than 250 ms.

      - alert: TenureRefusingCalls
        expr: >
          sum by (job, reason) (rate(tenure_refusals_total{reason=~"NO_QUORUM|OVERLOADED|OUTCOME_UNKNOWN"}[2m]))
          > on (job) group_left 0.01 * sum by (job) (rate(tenure_wait_seconds_count[2m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: More than one call in a hundred is refused with {{ $labels.reason }}.

      - alert: TenureHoldingBackWrites
        expr: max by (job) (avg_over_time((tenure_credit_window > bool 0)[5m:15s])) > 0.5
        labels: {severity: page}
        annotations:
          summary: For most of five minutes the servers have been too busy to take all of the nodes' reads and writes.

      - alert: TenureChangeStuck
        expr: sum by (job) (tenure_change_phase{phase!="catching_up"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A reshape is past the point of cancelling, and has not finished.

      - alert: TenureQuotaExceeded
        expr: max by (job) (max_over_time(tenure_quota_exceeded[2m])) > 0
        labels: {severity: page}
        annotations:
          summary: Puts are being refused for want of room. Leases go on.

      - alert: TenureQuotaNear
        expr: max by (job) (tenure_quota_used_bytes / tenure_quota_bytes) > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The state takes {{ $value | humanizePercentage }} of its quota.

      - alert: TenureDiskFilling
        expr: tenure_disk_free_bytes < 2 * tenure_disk_reserve_bytes
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: The disk of {{ $labels.instance }} is close to its reserve.

      - alert: TenureUpgradeUnfinished
        expr: min by (job) (tenure_build_newest_version) > max by (job) (tenure_cluster_version)
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: Every server has known version {{ $value }} for a day, and it has not been turned on.

      - alert: TenureFillingSlowly
        expr: max by (job) (max_over_time(tenure_granting_saturated_seconds[10m])) > 10
        labels: {severity: ticket}
        annotations:
          summary: Vacant shards have waited for the leader for {{ $value }} s. It is too small for its fleet.

      - alert: TenureLearnerNotCatchingUp
        expr: sum by (job) (tenure_change_phase{phase="catching_up"}) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: A reshape has been waiting for its newcomers for 15 minutes.

      - alert: TenureVoterBehind
        expr: max by (job, server) (tenure_server_live{role="voter"} == 0 or tenure_server_lag_seconds{role="voter"} > 1)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.server }} is down or more than a second behind."

      - alert: TenureDiskSlow
        expr: >
          max by (job, instance) (
            histogram_quantile(0.99, rate(tenure_log_sync_seconds_bucket[2m])) > 0.1 or tenure_disk_stalled == 1)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The disk of {{ $labels.instance }} is slow or has stalled.

      - alert: TenureLeaderFlapping
        expr: max by (job) (increase(tenure_leader_changes_total[15m])) > 8 # A rolling restart of seven may take seven.
        labels: {severity: ticket}
        annotations:
          summary: The leader has changed more than 8 times in 15 minutes.

      - alert: TenureCertificateExpiring
        expr: tenure_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: The certificate of {{ $labels.instance }}, or an authority that it trusts, expires within 14 days.
