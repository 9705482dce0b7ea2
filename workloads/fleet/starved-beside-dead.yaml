# One of five servers has a twentieth of its CPU when the leader loses power. Later every server loses half of its CPU.
# It has been run only with a tenth of these nodes; see journal/serving/sound-leaders.md.
#   bin/tenure-lab run workloads/fleet/starved-beside-dead.yaml --style riding --sample 100
name: starved-beside-dead
seed: 1
duration_s: 30
servers: 5
server_cores: 4
nodes: 3000
shards: 60000
replicas: 3
lease_ttl_s: 4
renew_interval_s: 1
heartbeat_interval_s: 1
renew_batch: 16384
renew_align: node
state_mb: 20
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 10000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {at_s: 1, do: transfer, target: [s1]}
  - {at_s: 6, do: throttle, target: [s2], run_ms: 5, for_s: 10}
  - {id: crash, at_s: 7, do: kill, target: [s1], how: power}
  - {at_s: 16, do: start, target: [crash]}
  - {at_s: 21, do: throttle, target: [servers], run_ms: 50, for_s: 7}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 4
  rejoin_max_s: 5
  catchup_max_s: 14
  memory_max_mb: 3000
