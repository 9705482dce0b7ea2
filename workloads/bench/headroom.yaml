# Three times the nodes, ten times the shards and four times the state, through a replacement and a
# leader's loss of power.
name: headroom
seed: 1
duration_s: 100
servers: 3
server_cores: 8
nodes: 12000
shards: 1200000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
renew_batch: 128
state_mb: 8000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
renew_align: node
timeline:
  - {id: swap, at_s: 5, do: reconfigure, add: [s4], remove: [follower]}
  - {id: power, after: swap.done, delay_s: 5, do: kill, target: [leader], how: power}
  - {after: power, delay_s: 5, do: start, target: [power]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 12
  rejoin_max_s: 5
  catchup_max_s: 90
  memory_max_mb: 8000
