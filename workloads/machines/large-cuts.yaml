# The fleet of large-fleet.yaml, for five servers that you run, on machines whose power you can cut so that unsynced writes are lost.
# Cut two, with the leader, at 10 s, and all five at 45 s, for 5 s each; and then three for a minute, from 95 s. A cut must empty --witness-dir too.
# Give the fleet --servers --style riding --sample 100 --positions quorum --spread --failsafe, and tell `check` of the cuts in a diary.
name: large-cuts
seed: 1
duration_s: 195
servers: 5
server_cores: 8
nodes: 20000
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
timeline: []
pass:
  renew_p999_ms: 500
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 6
  rejoin_max_s: 5
  catchup_max_s: 40
  memory_max_mb: 4000
  router_lag_max_s: 1
