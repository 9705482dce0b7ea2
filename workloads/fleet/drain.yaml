# 400 nodes are drained at once. No shard is unled for more than 1 s.
#   bin/tenure-lab run workloads/fleet/drain.yaml
name: drain
seed: 1
duration_s: 15
servers: 3
server_cores: 4
nodes: 4000
groups: {rack: [0, 399]}
shards: 120000
replicas: 3
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
state_mb: 2000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 0
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: drain, at_s: 3, do: drain, target: [rack]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 1
  rejoin_max_s: 5
  catchup_max_s: 10
  memory_max_mb: 3000
