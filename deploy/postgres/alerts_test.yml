# promtool test rules deploy/postgres/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy database, with a switchover, fires nothing
    interval: 1m
    input_series:
      - {series: 'tenure_postgres_committing{job="postgres",shard="a",node="a1"}', values: "1x10 0x79"}
      - {series: 'tenure_postgres_committing{job="postgres",shard="a",node="a2"}', values: "0x10 1x79"}
      - {series: 'tenure_postgres_replica{job="postgres",shard="a",node="a1"}', values: "0x11 1x78"}
      - {series: 'tenure_postgres_replica{job="postgres",shard="a",node="a2"}', values: "1x10 0x79"}
      - {series: 'tenure_postgres_replica{job="postgres",shard="a",node="a3"}', values: "1x90"}
      - {series: 'tenure_postgres_wal_received_bytes{job="postgres",shard="a",node="a1"}', values: "1000000000+1000000x90"}
      - {series: 'tenure_postgres_wal_replayed_bytes{job="postgres",shard="a",node="a3"}', values: "999000000+1000000x90"}
      - {series: 'tenure_postgres_setting_mistakes{job="postgres",shard="a",node="a1"}', values: "0x90"}
      - {series: 'tenure_postgres_pending_restart{job="postgres",shard="a",node="a1"}', values: "1x5 0x84"}
    promql_expr_test:
      - {expr: 'last_over_time(ALERTS{alertstate="firing"}[90m])', eval_time: 90m, exp_samples: []}

  - name: each fires for its own trouble
    interval: 1m
    input_series:
      - {series: 'tenure_postgres_committing{job="postgres",shard="well",node="w1"}', values: "1x90"}
      - {series: 'tenure_postgres_committing{job="postgres",shard="stalled",node="s1"}', values: "0x90"}
      - {series: 'tenure_postgres_committing{job="postgres",shard="gone",node="g1"}', values: "1x5 stale"}
      - {series: 'tenure_postgres_replica{job="postgres",shard="a",node="a3"}', values: "1x90"}
      - {series: 'tenure_postgres_wal_received_bytes{job="postgres",shard="a",node="a1"}', values: "1000000000x90"}
      - {series: 'tenure_postgres_wal_replayed_bytes{job="postgres",shard="a",node="a3"}', values: "1000x90"}
      - {series: 'tenure_postgres_setting_mistakes{job="postgres",shard="a",node="a1"}', values: "1x90"}
      - {series: 'tenure_postgres_pending_restart{job="postgres",shard="a",node="a2"}', values: "2x90"}
    promql_expr_test:
      - expr: 'sum by (alertname, shard, node) (ALERTS{alertstate="firing"})'
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="PostgresNotCommitting",shard="stalled"}', value: 1}
          - {labels: '{alertname="PostgresNotCommitting",shard="gone"}', value: 1}
          - {labels: '{alertname="PostgresReplicaMissing",shard="a"}', value: 1}
          - {labels: '{alertname="PostgresReplayBehind",shard="a",node="a3"}', value: 1}
          - {labels: '{alertname="PostgresSettingsWrong",shard="a",node="a1"}', value: 1}
          - {labels: '{alertname="PostgresRestartPending",shard="a",node="a2"}', value: 1}
