# The fleet sends 80,000 heartbeats a second. For 15 s every server has under half of the CPU that it was using for them.
# The fleet must slow down and keep its leases, and then recover. Run it with --style riding --tls --sample 100.
name: heartbeat-overload
seed: 1
duration_s: 28
servers: 3
server_cores: 1
nodes: 4000
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 3
renew_interval_s: 1
heartbeat_interval_s: 0.05
renew_batch: 1024
renew_align: node
state_mb: 6
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 1000
reads_per_s: 200
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: squeeze, at_s: 8, do: throttle, target: [servers], run_ms: 30, for_s: 15}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 5
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 1500
  leader_changes: 1
