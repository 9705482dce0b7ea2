# Prometheus alerts for tenure-postgres. docs/operate/postgres.md says what to do about each, and alerts_test.yml has a test.
# They assume one job, named "postgres", for the nodes of all the databases of one Tenure.
groups:
  - name: tenure-postgres
    rules:
      # It remembers a shard for a day, so that it goes on firing when all three nodes are gone.
      - alert: PostgresNotCommitting
        expr: >
          group by (shard) (last_over_time(tenure_postgres_committing{job="postgres"}[1d]))
          unless on (shard) tenure_postgres_committing{job="postgres"} == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.shard }} commits nothing. tenure-postgres status says why."

      - alert: PostgresReplicaMissing
        expr: sum by (shard) (tenure_postgres_replica{job="postgres"}) < 2
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.shard }} would stop if it lost one more node."

      - alert: PostgresReplayBehind
        expr: >
          max by (shard) (tenure_postgres_wal_received_bytes{job="postgres"})
          - on (shard) group_right () (tenure_postgres_wal_replayed_bytes{job="postgres"} > 0) > 256e6
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has so much to replay that a failover may wait for it."

      - alert: PostgresSettingsWrong
        expr: tenure_postgres_setting_mistakes{job="postgres"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has settings that would keep it from starting, or could lose rows."

      - alert: PostgresRestartPending
        expr: tenure_postgres_pending_restart{job="postgres"} > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has settings that wait for a restart, which a failover could bring at any time."
