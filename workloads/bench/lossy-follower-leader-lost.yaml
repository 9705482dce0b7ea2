# The leader is lost, and the link between the two that are left loses 30% each way. Writes stop, so it fails; what it measures is
# lost_leases. Run it with --tls --style riding. See journal/bugs/stuttering-majority.md.
name: lossy-follower-leader-lost
seed: 1
duration_s: 24
servers: 3
server_cores: 1
nodes: 200
shards: 2000
replicas: 3
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
state_mb: 1
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 500
reads_per_s: 50
handovers_per_s: 2
stale_per_s: 1
key_skew: 0.99
timeline:
  - {id: lossy, at_s: 1, do: lose_packets, target: [follower], from: [servers], percent: 30, for_s: 19}
  - {id: crash, at_s: 4, do: kill, target: [leader], how: power}
  - {at_s: 20, do: start, target: [crash]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 12
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
