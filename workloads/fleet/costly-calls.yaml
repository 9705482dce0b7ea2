# The load of main-job.yaml, while one caller floods all three servers with calls that it may make, and that cost much.
# It needs 13 cores: six for the servers, six for the fleet and one for the floods.
#   bin/tenure-lab run workloads/fleet/costly-calls.yaml --tls
name: costly-calls
seed: 1
duration_s: 63
servers: 3
server_cores: 2
nodes: 4000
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
  - {id: watches, at_s: 1, do: flood, how: watches, target: [servers], for_s: 12}
  - {id: heartbeats, at_s: 13, do: flood, how: heartbeats, target: [servers], for_s: 12}
  - {id: writes, at_s: 25, do: flood, how: writes, target: [servers], for_s: 12}
  - {id: reads, at_s: 37, do: flood, how: reads, target: [servers], for_s: 12}
  - {id: stands, at_s: 49, do: flood, how: stands, target: [servers], for_s: 12}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 5
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 2000
