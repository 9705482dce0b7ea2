# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a healthy cluster that changes leader and reshapes wakes nobody
    interval: 1m
    input_series:
      - {series: 'up{job="tenure", instance="s1"}', values: 1x30}
      - {series: 'up{job="tenure", instance="s2"}', values: 1x30}
      - {series: 'tenure_is_leader{job="tenure", instance="s1"}', values: 1x9 0x20}
      - {series: 'tenure_is_leader{job="tenure", instance="s2"}', values: 0x9 1x20}
      - {series: 'tenure_leader_changes_total{job="tenure", instance="s1"}', values: 1x9 2x20}
      - {series: 'tenure_callers_ahead_total{job="tenure", instance="s1"}', values: 0x30}
      - {series: 'tenure_unled_shards{job="tenure", instance="s2"}', values: 0x30}
      - {series: 'tenure_granting_saturated_seconds{job="tenure", instance="s2"}', values: 0x20 2 0x8}
      - {series: 'tenure_failures_tolerated{job="tenure", instance="s2"}', values: 1x16 0x3 1x9}
      - {series: 'tenure_change_phase{job="tenure", instance="s2", phase="catching_up"}', values: 0x14 1x5 0x9}
      - {series: 'tenure_change_phase{job="tenure", instance="s2", phase="joint"}', values: 0x30}
      - {series: 'tenure_server_live{job="tenure", server="s1", role="voter"}', values: 1x30}
      - {series: 'tenure_server_lag_seconds{job="tenure", server="s4", role="learner"}', values: 60x30}
      - {series: 'tenure_wait_seconds_bucket{job="tenure", class="renewals", le="0.004"}', values: 0+1000x30}
      - {series: 'tenure_wait_seconds_bucket{job="tenure", class="renewals", le="+Inf"}', values: 0+1000x30}
      - {series: 'tenure_wait_seconds_count{job="tenure", class="renewals"}', values: 0+1000x30}
      - {series: 'tenure_refusals_total{job="tenure", reason="OVERLOADED"}', values: 0+5x30}
      - {series: 'tenure_refusals_total{job="tenure", reason="HELD"}', values: 0+500x30}
      - {series: 'tenure_credit_window{job="tenure", instance="s1"}', values: 0x9 512 0x19}
      - {series: 'tenure_disk_stalled{job="tenure", instance="s1"}', values: 0x9 1 0x19}
      - {series: 'tenure_certificate_expiry_timestamp_seconds{job="tenure", instance="s1"}', values: 31536000x30}
      - {series: 'tenure_quota_exceeded{job="tenure", instance="s2"}', values: 0x30}
      - {series: 'tenure_quota_bytes{job="tenure", instance="s2"}', values: 1000x30}
      - {series: 'tenure_quota_used_bytes{job="tenure", instance="s2"}', values: 790x30}
      - {series: 'tenure_disk_free_bytes{job="tenure", instance="s1"}', values: 5000x30}
      - {series: 'tenure_disk_reserve_bytes{job="tenure", instance="s1"}', values: 1000x30}
      - {series: 'tenure_build_newest_version{job="tenure", instance="s1"}', values: 7x30}
      - {series: 'tenure_cluster_version{job="tenure", instance="s1"}', values: 6x30}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 30m, exp_samples: []}

  - name: every alert fires for its own trouble
    interval: 1m
    input_series:
      - {series: 'up{job="tenure-gone", instance="s1"}', values: 0x30}
      - {series: 'up{job="tenure-split", instance="s1"}', values: 1x30}
      - {series: 'tenure_is_leader{job="tenure-split", instance="s1"}', values: 0x30}
      - {series: 'tenure_leader_changes_total{job="tenure", instance="s1"}', values: 0+1x30}
      - {series: 'tenure_callers_ahead_total{job="tenure", instance="s1"}', values: 0x14 1x15}
      - {series: 'tenure_unled_shards{job="tenure", instance="s1"}', values: 3x30}
      - {series: 'tenure_granting_saturated_seconds{job="tenure", instance="s1"}', values: 0x14 25 0x14}
      - {series: 'tenure_failures_tolerated{job="tenure", instance="s1"}', values: 0x30}
      - {series: 'tenure_change_phase{job="tenure", phase="catching_up"}', values: 1x30}
      - {series: 'tenure_change_phase{job="tenure-joint", phase="handing_over"}', values: 1x30}
      - {series: 'tenure_server_live{job="tenure", server="s2", role="voter"}', values: 0x30}
      - {series: 'tenure_server_lag_seconds{job="tenure", server="s3", role="voter"}', values: 4x30}
      - {series: 'tenure_wait_seconds_bucket{job="tenure", class="renewals", le="0.256"}', values: 0+900x30}
      - {series: 'tenure_wait_seconds_bucket{job="tenure", class="renewals", le="+Inf"}', values: 0+1000x30}
      - {series: 'tenure_wait_seconds_count{job="tenure", class="renewals"}', values: 0+1000x30}
      - {series: 'tenure_refusals_total{job="tenure", reason="OVERLOADED"}', values: 0+50x30}
      - {series: 'tenure_credit_window{job="tenure", instance="s1"}', values: 8x30}
      - {series: 'tenure_disk_stalled{job="tenure", instance="s1"}', values: 1x30}
      - {series: 'tenure_log_sync_seconds_bucket{job="tenure", instance="s2", le="0.128"}', values: 0+900x30}
      - {series: 'tenure_log_sync_seconds_bucket{job="tenure", instance="s2", le="+Inf"}', values: 0+1000x30}
      - {series: 'tenure_certificate_expiry_timestamp_seconds{job="tenure", instance="s1"}', values: 86400x30}
      - {series: 'tenure_quota_exceeded{job="tenure", instance="s1"}', values: 0x18 1 0x10}
      - {series: 'tenure_quota_bytes{job="tenure", instance="s1"}', values: 1000x30}
      - {series: 'tenure_quota_used_bytes{job="tenure", instance="s1"}', values: 810x30}
      - {series: 'tenure_disk_free_bytes{job="tenure", instance="s1"}', values: 1900x30}
      - {series: 'tenure_disk_reserve_bytes{job="tenure", instance="s1"}', values: 1000x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TenureNoLeader"}', value: 2}
          - {labels: '{alertname="TenureCallerAhead"}', value: 1}
          - {labels: '{alertname="TenureShardsUnled"}', value: 1}
          - {labels: '{alertname="TenureNoFailureTolerated"}', value: 1}
          - {labels: '{alertname="TenureRenewalsSlow"}', value: 1}
          - {labels: '{alertname="TenureRefusingCalls"}', value: 1}
          - {labels: '{alertname="TenureHoldingBackWrites"}', value: 1}
          - {labels: '{alertname="TenureChangeStuck"}', value: 1}
          - {labels: '{alertname="TenureQuotaExceeded"}', value: 1}
          - {labels: '{alertname="TenureQuotaNear"}', value: 1}
          - {labels: '{alertname="TenureDiskFilling"}', value: 1}
          - {labels: '{alertname="TenureFillingSlowly"}', value: 1}
          - {labels: '{alertname="TenureLearnerNotCatchingUp"}', value: 1}
          - {labels: '{alertname="TenureVoterBehind"}', value: 2}
          - {labels: '{alertname="TenureDiskSlow"}', value: 2}
          - {labels: '{alertname="TenureLeaderFlapping"}', value: 1}
          - {labels: '{alertname="TenureCertificateExpiring"}', value: 1}

  - name: an upgrade may be left open for a day
    interval: 4m
    input_series:
      - {series: 'tenure_build_newest_version{job="tenure", instance="s1"}', values: 7x380}
      - {series: 'tenure_cluster_version{job="tenure", instance="s1"}', values: 6x380}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 23h, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples: [{labels: '{alertname="TenureUpgradeUnfinished"}', value: 1}]
