# The main job's load. A spare is named, and then the leader loses power. Nobody asks for its replacement. It comes back
# afterwards, and must disturb nobody. No lease is lost.
#   bin/tenure-lab run workloads/fleet/healing.yaml
name: healing
seed: 1
duration_s: 50
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 10
renew_interval_s: 3         # 40,000 renewals/s
heartbeat_interval_s: 0.5   # 8,000 heartbeats/s
renew_batch: 1
state_mb: 2000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {at_s: 1, do: transfer, target: [s1]}
  - {id: heal, at_s: 2, do: reconfigure, add: [s4], remove: [s1], dead_after_s: 5}
  - {id: death, at_s: 5, do: kill, target: [s1], how: power}
  - {after: heal.done, delay_s: 2, do: start, target: [s1]}
pass:
  renew_p999_ms: 1000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 12
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
