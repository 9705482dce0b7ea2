# A server with 8 GB of state is replaced under three times Harrowgate's writes, and the leader is lost meanwhile.
# Run it with --style riding --sample 100. It needs about 50 GB of disk.
name: large-state
seed: 1
duration_s: 90
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
lease_ttl_s: 3
renew_interval_s: 1
heartbeat_interval_s: 0.5
renew_batch: 1024
renew_align: node
state_mb: 8000
value_bytes: [[200, 60], [2000, 40]]
writes_per_s: 60000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: swap, at_s: 5, do: reconfigure, add: [s4], remove: [follower]}
  - {id: crash, after: swap.catchup, delay_s: 10, do: kill, target: [leader], how: power}
  - {after: crash, delay_s: 10, do: start, target: [crash]}
pass:
  renew_p999_ms: 500
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 2
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 2000
