# fleet/outage.yaml at the largest size. Run it with --style riding --sample 100 --positions quorum --spread, with and without --failsafe.
name: large-outage
seed: 1
duration_s: 80
servers: 5
server_cores: 4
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
handovers_per_s: 0
stale_per_s: 0
key_skew: 0.99
routers: [{count: 5000, share: 0.001}, {count: 10, share: 1}]
timeline:
  - {id: away, at_s: 5, do: kill, target: [servers], excuse_s: 65}
  - {id: back, after: away, delay_s: 60, do: start, target: [servers]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 0
  rejoin_max_s: 5
  catchup_max_s: 40
  memory_max_mb: 4000
  grants: 0
