# Five servers in three regions. The leader's region and another lose only their link to each other, for servers and nodes alike.
# It has been run only with a tenth of these nodes; see journal/serving/sound-leaders.md.
#   bin/tenure-lab run workloads/fleet/regions-lose-a-link.yaml --style riding --sample 100
name: regions-lose-a-link
seed: 1
duration_s: 24
servers: 5
server_cores: 4
nodes: 3000
groups: {east: [0, 999], west: [1000, 1999], far: [2000, 2999]}
shards: 60000
replicas: 3
lease_ttl_s: 4
renew_interval_s: 1
heartbeat_interval_s: 1
renew_batch: 16384
renew_align: node
state_mb: 1
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 10000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
delays:
  - {between: [[s1, s2, east], [s3, s4, west]], round_trip_ms: 66}
  - {between: [[s1, s2, east], [s5, far]], round_trip_ms: 80}
  - {between: [[s3, s4, west], [s5, far]], round_trip_ms: 146}
timeline:
  - {at_s: 1, do: transfer, target: [s1]}
  - {at_s: 10, do: cut, target: [s1, s2], from: [s3, s4, west], for_s: 10}
  - {at_s: 10, do: cut, target: [s3, s4], from: [east], for_s: 10}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 4
  rejoin_max_s: 5
  catchup_max_s: 14
  memory_max_mb: 3000
