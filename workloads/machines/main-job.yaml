# ../main-job.yaml for four hosts. The rack's loss has a fixed time, since the nodes' machines do not watch the servers.
name: main-job
seed: 1
duration_s: 150
servers: 3
server_cores: 4
nodes: 4000
groups: {rack: [0, 399]}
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
  - {id: swap, at_s: 10, do: reconfigure, add: [s4], remove: [follower]}
  - {id: rack_off, at_s: 75, do: kill, target: [rack], how: power}
  - {after: rack_off, delay_s: 15, do: start, target: [rack]}
  - {id: crash, after: rack_off, delay_s: 30, do: kill, target: [leader], how: power}
  - {after: crash, delay_s: 10, do: start, target: [crash]}
pass:
  renew_p999_ms: 1000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 12
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
