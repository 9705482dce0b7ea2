# The processes of 400 nodes crash at once, on machines that live. Their coroners prove it, so no shard waits for the ttl.
#   bin/tenure-lab run workloads/bench/rack-crashes.yaml --style riding --tls --sample 10
name: rack-crashes
seed: 1
duration_s: 15
servers: 3
server_cores: 4
nodes: 4000
groups: {rack: [0, 399]}
coroners: [rack]
shards: 120000
replicas: 3
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
state_mb: 2000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: crash, at_s: 3, do: kill, target: [rack]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 0.4
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
