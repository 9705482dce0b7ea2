# Prometheus alerts for Tenure. Each has an entry of the same name in docs/operate/runbook.md, and a test in
# alerts_test.yml. They assume one job for each cluster, with a name that begins with "tenure".
groups:
  - name: tenure
    rules:
      - alert: TenureNoLeader
        # Service discovery may drop a dead cluster's targets, and a server whose loop has hung goes on saying that it leads.
        # Servers are scraped at different moments, so after a handover none may be seen to lead for a whole interval. The followers' word stands in.
        expr: >
          (group by (job) (last_over_time(up{job=~"tenure.*"}[1d])) or absent_over_time(up{job=~"tenure.*"}[1d]))
          unless on (job) (tenure_is_leader == 1 unless rate(tenure_loop_turn_seconds_count[2m]) == 0)
          unless on (job) (
            (tenure_has_leader == 1 unless rate(tenure_loop_turn_seconds_count[2m]) == 0) and on (job) max_over_time(tenure_is_leader[2m]) == 1)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No server leads. Leases are lapsing.

      - alert: TenureCallerAhead
        # The leader's count of barred nodes lasts until an operator acts. While no leader reports that, the servers' counts of
        # refusals stand in. Not increase(), which misses what a server has counted before its first scrape.
        expr: >
          (max by (job) (max_over_time(tenure_barred_nodes[5m]))
          or sum by (job) (max_over_time(tenure_callers_ahead_total[10m]))) > 0
        labels: {severity: page}
        annotations:
          summary: Nodes were told of history that the cluster lacks, and are barred. Acknowledged writes may have been lost.

      - alert: TenureStatesDiffer
        expr: max by (job) (tenure_differing_servers) > 0
        labels: {severity: page}
        annotations:
          summary: One server's state has differed from another's. It may have given wrong answers.

      - alert: TenureShardsUnled
        expr: max by (job) (tenure_unled_shards) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have candidates and no holder, or keep changing hands. `tenure cluster status` says why."

      - alert: TenureNoFailureTolerated
        expr: max by (job) (tenure_failures_tolerated) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: One more failure would stop the cluster.

      - alert: TenureDisksFull
        expr: max by (job) (tenure_disks_full) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Puts are refused, since no majority has room on its disks.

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
        expr: avg_over_time((max by (job) (tenure_credit_window) > bool 0)[5m:15s]) > 0.5
        labels: {severity: page}
        annotations:
          summary: For most of five minutes the servers have been too busy to take all of the nodes' reads and writes.

      - alert: TenureChangeStuck
        expr: sum by (job) (tenure_change_phase{phase!="catching_up"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A reshape is past the point of cancelling, and has not finished.

      - alert: TenureDegraded
        expr: max by (job) (tenure_problems) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Something has needed attention for 15 minutes. `tenure health` says what.

      - alert: TenureShardsAtRisk
        # A new leader reports none until it has counted them.
        expr: max by (job) (max_over_time(tenure_at_risk_shards[1m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards would be stopped by one more failure. `tenure lease list --at-risk` says why."

      - alert: TenureShardsExposed
        # It is silent while no shard has the failsafe. If some are meant to do without, put their number in place of the first 0.
        expr: max by (job) (max_over_time(tenure_failsafe_exposed_shards[1m])) > 0 and max by (job) (max_over_time(tenure_failsafe_covered_shards[1d])) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards would be stopped by an outage of Tenure. `tenure health` names one, and says why."

      - alert: TenureLeasesStuck
        expr: max by (job) (max_over_time(tenure_failsafe_stuck_shards[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards cannot fail over, since their holders and all of their sponsors are silent."

      - alert: TenureStandbysBad
        expr: max by (job, condition) (max_over_time(tenure_bad_standbys[1m])) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} standbys are in the condition {{ $labels.condition }}. `tenure lease list --degraded` names them."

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

      - alert: TenureNoSpareReady
        expr: max by (job) (tenure_spares_ready) == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Healing is on, and no spare could replace a dead voter.

      - alert: TenureUpgradeUnfinished
        # Only the leader reports these, and an election must not start the day again.
        expr: max by (job) (max_over_time(tenure_newest_version[10m])) > max by (job) (max_over_time(tenure_cluster_version[10m]))
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: For a day, some server has known a newer version than the cluster is at.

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

      - alert: TenureServerRestarting
        # Each start resets the server's counters, and the time for which other alerts have been pending.
        expr: changes(process_start_time_seconds{job=~"tenure.*"}[15m]) > 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has started {{ $value }} times in 15 minutes."

      - alert: TenureCertificateExpiring
        # A server whose certificate has expired cannot be scraped.
        expr: >
          (tenure_certificate_expiry_timestamp_seconds or last_over_time(tenure_certificate_expiry_timestamp_seconds[14d]) and up == 0)
          - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires within 14 days.

      - alert: TenureBackupOld
        # A server says zero from its start until the next backup.
        expr: time() - max by (job) (max_over_time(tenure_last_backup_timestamp_seconds[1d])) > 86400
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: No backup has been stored and verified for over a day.
