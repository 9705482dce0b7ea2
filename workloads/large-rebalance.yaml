# A third of the large fleet is stopped, and comes back holding almost nothing. Rebalancing then brings every node within a tenth of its
# fair share, with no shard unled for over 0.5 s and no lease lost. The excuses cover the stop and the start.
#   bin/tenure-lab run workloads/large-rebalance.yaml --style riding --sample 100
name: large-rebalance
seed: 1
duration_s: 240
servers: 5
server_cores: 4
nodes: 20000
groups: {third: [0, 6665]}
shards: 2000000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 3
renew_interval_s: 1
heartbeat_interval_s: 1     # 20,000 heartbeats/s
renew_batch: 16384
renew_align: node
state_mb: 2000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 10000
handovers_per_s: 20
stale_per_s: 50
key_skew: 0.99
timeline:
  - {id: away, at_s: 1, do: kill, target: [third], how: term, excuse_s: 10}
  - {id: back, at_s: 12, do: start, target: [third], excuse_s: 10}
  - {id: even, at_s: 23, do: rebalance}
pass:
  renew_p999_ms: 500
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 0.5
  rejoin_max_s: 5
  catchup_max_s: 300
  memory_max_mb: 4000
  off_share_max: 0.1
