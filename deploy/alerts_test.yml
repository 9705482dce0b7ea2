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
      - {series: 'tenure_loop_turn_seconds_count{job="tenure", instance="s2"}', values: 0+1000x30}
      - {series: 'process_start_time_seconds{job="tenure", instance="s1"}', values: 0x9 600x20}
      - {series: 'tenure_callers_ahead_total{job="tenure", instance="s1"}', values: 0x30}
      - {series: 'tenure_unled_shards{job="tenure", instance="s2"}', values: 0x30}
      - {series: 'tenure_at_risk_shards{job="tenure", instance="s2"}', values: 0x14 9x4 0x10}
      - {series: 'tenure_failsafe_covered_shards{job="tenure", instance="s2"}', values: 9x30}
      - {series: 'tenure_failsafe_exposed_shards{job="tenure", instance="s2"}', values: 0x14 9x4 0x10}
      - {series: 'tenure_failsafe_exposed_shards{job="tenure-without", instance="s1"}', values: 9x30}
      - {series: 'tenure_bad_standbys{job="tenure", instance="s2", condition="down"}', values: 0x9 9x10 0x10}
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
      - {series: 'tenure_at_risk_shards{job="tenure", instance="s1"}', values: 3x30}
      - {series: 'tenure_failsafe_covered_shards{job="tenure", instance="s1"}', values: 9x30}
      - {series: 'tenure_failsafe_exposed_shards{job="tenure", instance="s1"}', values: 3x30}
      - {series: 'tenure_failsafe_stuck_shards{job="tenure", instance="s1"}', values: 3x30}
      - {series: 'tenure_bad_standbys{job="tenure", instance="s1", condition="behind"}', values: 3x30}
      - {series: 'tenure_disks_full{job="tenure", instance="s1"}', values: 1x30}
      - {series: 'tenure_problems{job="tenure", instance="s1"}', values: 2x30}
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
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TenureNoLeader"}', value: 2}
          - {labels: '{alertname="TenureCallerAhead"}', value: 1}
          - {labels: '{alertname="TenureShardsUnled"}', value: 1}
          - {labels: '{alertname="TenureShardsAtRisk"}', value: 1}
          - {labels: '{alertname="TenureShardsExposed"}', value: 1}
          - {labels: '{alertname="TenureLeasesStuck"}', value: 1}
          - {labels: '{alertname="TenureStandbysBad"}', value: 1}
          - {labels: '{alertname="TenureNoFailureTolerated"}', value: 1}
          - {labels: '{alertname="TenureDisksFull"}', value: 1}
          - {labels: '{alertname="TenureDegraded"}', value: 1}
          - {labels: '{alertname="TenureRenewalsSlow"}', value: 1}
          - {labels: '{alertname="TenureRefusingCalls"}', value: 1}
          - {labels: '{alertname="TenureHoldingBackWrites"}', value: 1}
          - {labels: '{alertname="TenureChangeStuck"}', value: 1}
          - {labels: '{alertname="TenureFillingSlowly"}', value: 1}
          - {labels: '{alertname="TenureLearnerNotCatchingUp"}', value: 1}
          - {labels: '{alertname="TenureVoterBehind"}', value: 2}
          - {labels: '{alertname="TenureDiskSlow"}', value: 2}
          - {labels: '{alertname="TenureLeaderFlapping"}', value: 1}
          - {labels: '{alertname="TenureCertificateExpiring"}', value: 1}

  - name: servers return on old volumes, and refuse nodes before their first scrape
    interval: 1m
    input_series:
      - {series: 'tenure_callers_ahead_total{job="tenure", instance="s1"}', values: 0x10 stale _x19 4000x25}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TenureCallerAhead", alertstate="firing"})', eval_time: 50m, exp_samples: [{labels: '{}', value: 1}]}

  - name: one of two clusters loses all of its targets
    interval: 1m
    input_series:
      - {series: 'up{job="tenure", instance="s1"}', values: 1x10 stale}
      - {series: 'tenure_is_leader{job="tenure", instance="s1"}', values: 1x10 stale}
      - {series: 'up{job="tenure-b", instance="s1"}', values: 1x60}
      - {series: 'tenure_is_leader{job="tenure-b", instance="s1"}', values: 1x60}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TenureNoLeader", alertstate="firing"})', eval_time: 50m, exp_samples: [{labels: '{}', value: 1}]}

  - name: no target has ever been found
    interval: 1m
    input_series:
      - {series: 'up{job="other", instance="s1"}', values: 1x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TenureNoLeader", alertstate="firing"})', eval_time: 5m, exp_samples: [{labels: '{}', value: 1}]}

  - name: the leader's loop hangs, and nobody takes over
    interval: 1m
    input_series:
      - {series: 'up{job="tenure", instance="s1"}', values: 1x20}
      - {series: 'tenure_is_leader{job="tenure", instance="s1"}', values: 1x20}
      - {series: 'tenure_loop_turn_seconds_count{job="tenure", instance="s1"}', values: 0+1000x10 10000x9}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TenureNoLeader", alertstate="firing"})', eval_time: 15m, exp_samples: [{labels: '{}', value: 1}]}

  - name: three leaders in turn hold writes back
    interval: 1m
    input_series:
      - {series: 'tenure_credit_window{job="tenure", instance="s1"}', values: 0x5 8 8 0x5}
      - {series: 'tenure_credit_window{job="tenure", instance="s2"}', values: 0x7 8 8 0x3}
      - {series: 'tenure_credit_window{job="tenure", instance="s3"}', values: 0x9 8 8 0 0}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TenureHoldingBackWrites", alertstate="firing"})', eval_time: 11m, exp_samples: [{labels: '{}', value: 1}]}

  - name: a server crashes every two minutes
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="tenure", instance="s1"}', values: 0 0 120 120 240 240 360 360 480 480 600}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TenureServerRestarting", alertstate="firing"})', eval_time: 10m, exp_samples: [{labels: '{}', value: 1}]}

  - name: a certificate expires, which ends the scrapes
    interval: 1m
    input_series:
      - {series: 'up{job="tenure", instance="s1"}', values: 1x10 0x50}
      - {series: 'tenure_certificate_expiry_timestamp_seconds{job="tenure", instance="s1"}', values: 600x10 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TenureCertificateExpiring", alertstate="firing"})', eval_time: 50m, exp_samples: [{labels: '{}', value: 1}]}

  - name: nodes are barred through a restart of the leader, until the loss is accepted
    interval: 1m
    input_series:
      - {series: 'tenure_callers_ahead_total{job="tenure", instance="s1"}', values: 0x60}
      - {series: 'tenure_callers_ahead_total{job="tenure", instance="s2"}', values: 9x5 0x29 9x24}
      - {series: 'tenure_barred_nodes{job="tenure", instance="s2"}', values: 3x40 0x19}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TenureCallerAhead", alertstate="firing"})', eval_time: 30m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'count(ALERTS{alertname="TenureCallerAhead", alertstate="firing"})', eval_time: 50m, exp_samples: []}

  - name: the last backup is 23 hours old, and then the server restarts # The clock starts at 0, so 1970 is -2e9.
    interval: 5m
    input_series:
      - {series: 'tenure_last_backup_timestamp_seconds{job="tenure", instance="s1"}', values: -82800x3 -2000000000x40}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TenureBackupOld"})', eval_time: 55m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="TenureBackupOld", alertstate="firing"})', eval_time: 3h5m, exp_samples: [{labels: '{}', value: 1}]}

  - name: one server finds that another's state differs
    interval: 1m
    input_series:
      - {series: 'tenure_differing_servers{job="tenure", instance="s1"}', values: 0x5 1x5}
      - {series: 'tenure_differing_servers{job="tenure", instance="s2"}', values: 0x11}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TenureStatesDiffer"})', eval_time: 5m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="TenureStatesDiffer", alertstate="firing"})', eval_time: 7m, exp_samples: [{labels: '{}', value: 1}]}

  - name: the last spare is used up, and an upgrade is left unfinished through an election
    interval: 1m
    input_series:
      - {series: 'tenure_spares_ready{job="tenure", instance="s1"}', values: 1x20 0x20}
      - {series: 'tenure_newest_version{job="tenure", instance="s1"}', values: 9x20 stale 9x30}
      - {series: 'tenure_cluster_version{job="tenure", instance="s1"}', values: 8x20 stale 8x10 9x19}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TenureNoSpareReady", alertstate="firing"})', eval_time: 20m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="TenureNoSpareReady", alertstate="firing"})', eval_time: 40m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'count(ALERTS{alertname="TenureUpgradeUnfinished", alertstate="pending"})', eval_time: 21m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'count(ALERTS{alertname="TenureUpgradeUnfinished"})', eval_time: 40m, exp_samples: []}

  - name: the new leader is scraped 45 s after the old one, and later cannot be scraped at all
    interval: 15s
    input_series:
      - {series: 'up{job="tenure", instance="s1"}', values: 1x40}
      - {series: 'tenure_has_leader{job="tenure", instance="s1"}', values: 1x40}
      - {series: 'tenure_is_leader{job="tenure", instance="s1"}', values: 1 _x3 1 _x3 0x32}
      - {series: 'tenure_is_leader{job="tenure", instance="s2"}', values: _x3 0 _x3 0 _x3 1 _x3 1 _x3 stale}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[5m])', eval_time: 4m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="TenureNoLeader", alertstate="firing"})', eval_time: 7m, exp_samples: [{labels: '{}', value: 1}]}

  - name: the leader is lost, and the survivor knows of no other
    interval: 15s
    input_series:
      - {series: 'up{job="tenure", instance="s1"}', values: 1x20}
      - {series: 'tenure_has_leader{job="tenure", instance="s1"}', values: 1x7 0x12}
      - {series: 'tenure_is_leader{job="tenure", instance="s2"}', values: 1x7 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TenureNoLeader", alertstate="firing"})', eval_time: 2m15s, exp_samples: [{labels: '{}', value: 1}]}
