# One follower's syncs take a second, and then the leader loses power, so that every election and every commit
# needs the slow disk. Writes are slow or refused with a hint; handovers are still timed.
# In its last run in full a timed request waited for 5.9 s, so it is expected to fail: see full-size-waits in the README.
#   bin/tenure-lab run workloads/fleet/slow-follower-leader-lost.yaml
name: slow-follower-leader-lost
seed: 1
duration_s: 40
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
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
  - {id: slow, at_s: 3, do: slow_sync, target: [follower], delay_ms: 1000, for_s: 25}
  - {id: crash, at_s: 8, do: kill, target: [leader], how: power}
  - {at_s: 8, do: set_load, shed: true, for_s: 23}
  - {at_s: 28, do: start, target: [crash]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 12
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
  leader_changes: 3
