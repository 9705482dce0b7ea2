# 5,000 handovers a second beside the large fleet's load. No renewal waits for more than 250 ms.
# A shard that is already moving is skipped, so the keys are less skewed than in large-fleet.yaml, where a third of the handovers
# would fall on a few hundred shards.
#   bin/tenure-lab run workloads/handovers.yaml --style riding --sample 100
name: handovers
seed: 1
duration_s: 30
servers: 5
server_cores: 4
nodes: 20000
shards: 2000000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 3
renew_interval_s: 1
heartbeat_interval_s: 1
renew_batch: 16384
renew_align: node
state_mb: 2000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 10000
handovers_per_s: 200
stale_per_s: 50
key_skew: 0.6
timeline:
  - {id: moves, at_s: 3, do: set_load, handovers_per_s: 5000, for_s: 24, steady_s: 24}
pass:
  renew_p999_ms: 250
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 2
  rejoin_max_s: 5
  catchup_max_s: 10
  memory_max_mb: 4000
  leader_changes: 0
