# Uneven traffic for comparing designs: skewed placement and keys, renewals that fall due a node at a
# time, a surge of writes, stalled disks, and a leader's loss. A quarter of Harrowgate's fleet.
name: uneven
seed: 1
duration_s: 50
servers: 3
server_cores: 4
nodes: 1000
shards: 30000
replicas: 3
placement_skew: 0.6
lease_ttl_s: 10
renew_interval_s: 1         # 30,000 renewals/s
heartbeat_interval_s: 0.5
renew_align: node
state_mb: 50
value_bytes: [[200, 90], [1000, 9], [16000, 1]]
writes_per_s: 5000
reads_per_s: 500
handovers_per_s: 10
stale_per_s: 5
key_skew: 0.99
timeline:
  - {id: calm, at_s: 1, do: set_load, writes_per_s: 5000, for_s: 8}
  - {id: surge, at_s: 11, do: set_load, writes_per_s: 40000, for_s: 5}
  - {id: leader_disk, at_s: 20, do: stall_disk, target: [leader], for_s: 3}
  - {id: two_disks, at_s: 29, do: stall_disk, target: [follower, follower], for_s: 1}
  - {id: power, at_s: 36, do: kill, target: [leader], how: power}
  - {after: power, delay_s: 4, do: start, target: [power]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 12
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
