# The load of main-job.yaml, while one caller floods all three servers in one way after another. costly-calls.yaml has the rest.
# It needs 13 cores: six for the servers, six for the fleet and one for the floods.
#   bin/tenure-lab run workloads/fleet/bad-callers.yaml --tls
name: bad-callers
seed: 1
duration_s: 111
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
  - {id: idle, at_s: 1, do: flood, how: idle, target: [servers], for_s: 12}
  - {id: handshakes, at_s: 13, do: flood, how: handshakes, target: [servers], for_s: 12}
  - {id: unread, at_s: 25, do: flood, how: unread, target: [servers], for_s: 12}
  - {id: unfinished, at_s: 37, do: flood, how: unfinished, target: [servers], for_s: 12}
  - {id: json, at_s: 49, do: flood, how: json, target: [servers], for_s: 12}
  - {id: grpc, at_s: 61, do: flood, how: grpc, target: [servers], for_s: 12}
  - {id: renewals, at_s: 73, do: flood, how: renewals, target: [servers], for_s: 12}
  - {id: calls, at_s: 85, do: flood, how: calls, target: [servers], for_s: 12}
  - {id: heartbeats, at_s: 97, do: flood, how: heartbeats, target: [servers], for_s: 12}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 5
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 2000
