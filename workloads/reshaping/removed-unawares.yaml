# A voter is removed while it is cut off, so it never hears of it, and goes on seeking election. Then it runs for
# a minute beside the cluster, whose term does not change.
#   bin/tenure-lab run workloads/reshaping/removed-unawares.yaml
name: removed-unawares
seed: 1
duration_s: 85
servers: 3
server_cores: 1
nodes: 200
shards: 6000
replicas: 3
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
state_mb: 20
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 1000
reads_per_s: 200
handovers_per_s: 10
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: deaf, at_s: 1, do: cut, target: [follower], from: [rest]}
  - {id: swap, after: deaf, delay_s: 1, do: reconfigure, add: [s4], remove: [deaf]}
  - {at_s: 25, do: undo, event: deaf}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 5
  rejoin_max_s: 5
  catchup_max_s: 30
  memory_max_mb: 1000
  leader_changes: 0
