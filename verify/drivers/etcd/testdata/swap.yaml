# The driver's every path, with limits that only a broken driver would miss.
name: swap
seed: 1
duration_s: 25
servers: 3
server_cores: 1
nodes: 12
groups: {rack: [0, 1]}
shards: 60
replicas: 3
lease_ttl_s: 8
renew_interval_s: 1
heartbeat_interval_s: 0.5
state_mb: 0.1
value_bytes: [[256, 1]]
writes_per_s: 100
reads_per_s: 100
handovers_per_s: 5
stale_per_s: 5
key_skew: 0.99
timeline:
  - {at_s: 1, do: kill, target: [rack]}
  - {id: swap, at_s: 1, do: reconfigure, add: [s4], remove: [leader]}
  - {after: swap.done, delay_s: 1, do: kill, target: [leader]}
pass: {renew_p999_ms: 7000, wait_max_ms: 7000, lost_leases: 0, unled_max_s: 24, rejoin_max_s: 5, catchup_max_s: 22, memory_max_mb: 1000}
