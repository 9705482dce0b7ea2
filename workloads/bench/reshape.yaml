# Harrowgate's load while the leader is replaced by a new server, twice. Each server has cores of its
# own, so with more replacements the fleet would have too few to keep up. Run it five times or more.
name: reshape
seed: 1
duration_s: 15
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
renew_batch: 1
state_mb: 35
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: swap1, at_s: 2, do: reconfigure, add: [s4], remove: [leader]}
  - {id: swap2, after: swap1.done, delay_s: 3, do: reconfigure, add: [s5], remove: [leader]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 12
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
