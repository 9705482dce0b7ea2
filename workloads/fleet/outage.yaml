# The main job's load, while all servers are dead for a minute. With --failsafe no lease lapses. Without it they all do, and have resumed
# within 5 s of the servers' start. Either way nothing is granted, so no shard has moved.
#   bin/tenure-lab run workloads/fleet/outage.yaml --style riding --failsafe
name: outage
seed: 1
duration_s: 75
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 3
renew_interval_s: 1
heartbeat_interval_s: 0.5
renew_batch: 16384
renew_align: node
state_mb: 600
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 0
stale_per_s: 0
key_skew: 0.99
timeline:
  - {id: away, at_s: 3, do: kill, target: [servers], excuse_s: 65}
  - {id: back, after: away, delay_s: 60, do: start, target: [servers]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 0
  rejoin_max_s: 5
  catchup_max_s: 30
  memory_max_mb: 3000
  grants: 0
