# A third of the fleet is stopped, and comes back holding almost nothing. Rebalancing then brings every node within a tenth of its
# fair share in a minute, with no shard unled for over 0.5 s and no lease lost. The placement is so skewed that one node has 5,000 replicas and
# others fewer than the mean of 30 leases. The excuses cover the stop and the start, and are too short to excuse a lapse.
#   bin/tenure-lab run workloads/fleet/rebalance.yaml
name: rebalance
seed: 1
duration_s: 76
servers: 3
server_cores: 4
nodes: 4000
groups: {third: [0, 1333]}
shards: 120000
replicas: 3
placement_skew: 0.6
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
  - {id: away, at_s: 1, do: kill, target: [third], how: term, excuse_s: 6}
  - {id: back, at_s: 9, do: start, target: [third], excuse_s: 5}
  - {id: even, at_s: 15, do: rebalance}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 0.5
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
  off_share_max: 0.1
