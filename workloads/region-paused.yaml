# Five servers in three regions. The far one is frozen for 1.5 s, and then both of the leader's region, while all the nodes run on.
# Run it with --style riding. It does not always pass: see journal/serving/regions.md.
name: region-paused
seed: 1
duration_s: 25
servers: 5
server_cores: 4
nodes: 600
groups: {east: [0, 199], west: [200, 399], far: [400, 599]}
shards: 6000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 4
renew_interval_s: 1
heartbeat_interval_s: 1
renew_batch: 16384
renew_align: node
state_mb: 1
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 600
reads_per_s: 600
handovers_per_s: 10
stale_per_s: 15
key_skew: 0.99
delays:
  - {between: [[s1, s2, east], [s3, s4, west]], round_trip_ms: 66}
  - {between: [[s1, s2, east], [s5, far]], round_trip_ms: 80}
  - {between: [[s3, s4, west], [s5, far]], round_trip_ms: 146}
timeline:
  - {at_s: 1, do: transfer, target: [s3]}
  - {at_s: 14, do: pause, target: [s5], for_s: 1.5}
  - {at_s: 18, do: pause, target: [s3, s4], for_s: 1.5}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 8
  rejoin_max_s: 5
  catchup_max_s: 40
  memory_max_mb: 4000
