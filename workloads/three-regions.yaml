# Five servers in three regions, with a third of the fleet in each. The region that has the leader loses power, and returns.
# Run it with --style riding --sample 100.
name: three-regions
seed: 1
duration_s: 45
servers: 5
server_cores: 4
nodes: 6000
groups: {east: [0, 1999], west: [2000, 3999], far: [4000, 5999]}
shards: 600000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 4
renew_interval_s: 1
heartbeat_interval_s: 1
renew_batch: 16384
renew_align: node
state_mb: 1
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 6000
reads_per_s: 3000
handovers_per_s: 60
stale_per_s: 15
key_skew: 0.99
delays:
  - {between: [[s1, s2, east], [s3, s4, west]], round_trip_ms: 66}
  - {between: [[s1, s2, east], [s5, far]], round_trip_ms: 80}
  - {between: [[s3, s4, west], [s5, far]], round_trip_ms: 146}
timeline:
  - {at_s: 1, do: transfer, target: [s1]}
  - {id: dark, at_s: 12, do: kill, target: [s1, s2, east], how: power}
  - {after: dark, delay_s: 15, do: start, target: [dark]}
pass:
  renew_p999_ms: 1000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 8
  rejoin_max_s: 5
  catchup_max_s: 40
  memory_max_mb: 4000
