# Harrowgate's fleet with 5,000 routers, of which 1,000 want the whole map and start together. Then a rack is lost, then the leader,
# and then every server is replaced. Run it with --style riding --sample 100.
name: routers
seed: 1
duration_s: 110
servers: 3
server_cores: 4
nodes: 4000
groups: {rack: [0, 399]}
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 3
renew_interval_s: 1
heartbeat_interval_s: 0.5
renew_batch: 1024
renew_align: node
state_mb: 500
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
routers: [{count: 4000, share: 0.01}, {count: 1000, share: 1, from_s: 5}]
timeline:
  - {id: rack_off, at_s: 30, do: kill, target: [rack], how: power}
  - {id: crash, after: rack_off, delay_s: 15, do: kill, target: [leader], how: power}
  - {id: back, after: crash, delay_s: 10, do: start, target: [crash, rack]}
  - {id: swap, after: back.done, delay_s: 5, do: reconfigure, add: [s4, s5, s6], remove: [s1, s2, s3]}
pass:
  renew_p999_ms: 250
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 4
  rejoin_max_s: 5
  catchup_max_s: 30
  memory_max_mb: 2000
  leader_changes: 2
  router_lag_max_s: 1
  router_fill_max_s: 15
