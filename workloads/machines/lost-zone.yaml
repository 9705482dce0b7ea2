# The fault of ../large-fleet.yaml alone, with its whole state, for five hosts of eight cores.
# Run it with --style riding --sample 100 --positions quorum --spread.
name: lost-zone
seed: 1
duration_s: 35
servers: 5
server_cores: 8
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
  - {id: dark, at_s: 8, do: kill, target: [leader, zone], how: power}
  - {after: dark, delay_s: 15, do: start, target: [dark]}
pass:
  renew_p999_ms: 500
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 4.5
  rejoin_max_s: 5
  catchup_max_s: 40
  memory_max_mb: 4000
  leader_changes: 1
  router_lag_max_s: 1
