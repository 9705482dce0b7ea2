# A rack loses power in calm, and another during 100,000 lookups a second and as many reads of keys. Compare the two events' unled_max_s.
#   bin/tenure-lab run workloads/bench/lookups.yaml --style riding --sample 100
name: lookups
seed: 1
duration_s: 26
servers: 3
server_cores: 4
nodes: 4000
groups: {a: [0, 399], b: [400, 799]}
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 3
renew_interval_s: 1
heartbeat_interval_s: 0.5
renew_batch: 1024
renew_align: node
state_mb: 100
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: calm, at_s: 2, do: kill, target: [a], how: power}
  - {after: calm, delay_s: 6, do: start, target: [a]}
  - {id: surge, at_s: 12, do: set_load, reads_per_s: 200000, for_s: 9}
  - {id: busy, at_s: 15, do: kill, target: [b], how: power}
  - {after: busy, delay_s: 6, do: start, target: [b]}
pass:
  renew_p999_ms: 250
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 3.5
  rejoin_max_s: 5
  catchup_max_s: 30
  memory_max_mb: 2000
