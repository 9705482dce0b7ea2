# The main job at the largest size. A server is replaced; then a zone and the leader lose power together, and the zone returns.
# Run it with --style riding --sample 100 --positions quorum --spread.
name: large-fleet
seed: 1
duration_s: 100
servers: 5
server_cores: 4
nodes: 20000
groups: {zone: [0, 6665]}
shards: 2000000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 3
renew_interval_s: 1
heartbeat_interval_s: 1     # 20,000 heartbeats/s
renew_batch: 16384
renew_align: node
state_mb: 2000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 10000
handovers_per_s: 200
stale_per_s: 50
key_skew: 0.99
routers: [{count: 5000, share: 0.001}, {count: 10, share: 1}]
timeline:
  - {id: swap, at_s: 5, do: reconfigure, add: [s6], remove: [follower]}
  - {id: dark, after: swap.done, delay_s: 5, do: kill, target: [leader, zone], how: power}
  - {after: dark, delay_s: 25, do: start, target: [dark]}
pass:
  renew_p999_ms: 500
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 6
  rejoin_max_s: 5
  catchup_max_s: 40
  memory_max_mb: 4000
  leader_changes: 2
  router_lag_max_s: 1
