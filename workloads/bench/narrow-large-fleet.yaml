# A zone and the leader are lost, and the two servers that are left have too few packets for the large fleet. See journal/bugs/full-links-lose-leases.md.
# Run it with --style riding --sample 100 --tls --packets 55000.
name: narrow-large-fleet
seed: 1
duration_s: 16
servers: 3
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
state_mb: 1
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 10000
handovers_per_s: 200
stale_per_s: 50
key_skew: 0.99
routers: [{count: 5000, share: 0.001}, {count: 10, share: 1}]
timeline:
  - {id: dark, at_s: 3, do: kill, target: [leader, zone], how: power}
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
