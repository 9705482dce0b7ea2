# Three hosts. The leader's disk stalls, every disk is slow, and then the leader is lost while the others are under a CPU
# quota. Under the last two, writes are slow or refused with a hint, and handovers take several syncs.
# So it is expected to fail on its waits: see full-size-waits in the README.
name: slow-servers
seed: 1
duration_s: 110
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 10
renew_interval_s: 3         # 40,000 renewals/s
heartbeat_interval_s: 0.5   # 8,000 heartbeats/s
renew_batch: 1
state_mb: 2000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: stall, at_s: 10, do: stall_disk, target: [leader], for_s: 12}
  - {id: slow, at_s: 35, do: slow_sync, target: [servers], delay_ms: 1000, for_s: 20}
  - {at_s: 35, do: set_load, shed: true, for_s: 23}
  - {id: quota, at_s: 70, do: throttle, target: [follower, follower], run_ms: 40, for_s: 20}
  - {id: crash, at_s: 70.5, do: kill, target: [leader], how: power}
  - {at_s: 70, do: set_load, shed: true, for_s: 23}
  - {after: crash, delay_s: 20, do: start, target: [crash]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 12
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
