# A follower loses power, and later one is cut from the leader. Renewals do not go by way of followers, so they should not notice.
#   bin/tenure-lab run workloads/fleet/follower-lost.yaml
name: follower-lost
seed: 1
duration_s: 35
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
renew_batch: 1
state_mb: 35
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: cut, at_s: 5, do: cut, target: [follower], from: [leader], for_s: 3}
  - {id: crash, at_s: 22, do: kill, target: [follower], how: power}
pass:
  renew_p999_ms: 150
  wait_max_ms: 500
  lost_leases: 0
  unled_max_s: 12
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
