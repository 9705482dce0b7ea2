# ../slow-servers.yaml with leases of two seconds. Three hosts; give --style riding. A request is given up after a ttl,
# and a handover may take eight syncs, so a slow sync here takes 100 ms.
name: slow-servers-2s
seed: 1
duration_s: 110
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 2
renew_interval_s: 0.4
heartbeat_interval_s: 0.4
renew_batch: 1024
renew_align: node
state_mb: 2000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: stall, at_s: 10, do: stall_disk, target: [leader], for_s: 12}
  - {id: slow, at_s: 35, do: slow_sync, target: [servers], delay_ms: 100, for_s: 20}
  - {at_s: 35, do: set_load, shed: true, for_s: 23}
  - {id: quota, at_s: 70, do: throttle, target: [follower, follower], run_ms: 40, for_s: 20}
  - {id: crash, at_s: 70.5, do: kill, target: [leader], how: power}
  - {at_s: 70, do: set_load, shed: true, for_s: 23}
  - {after: crash, delay_s: 20, do: start, target: [crash]}
pass:
  renew_p999_ms: 1000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 4
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
