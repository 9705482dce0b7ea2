# Every server is replaced while every node is off, and the old addresses go silent. The nodes start in one
# instant, rejoin within 5 s, and lead every shard within ttl + 5 s, with no election.
#   bin/tenure-lab run workloads/fleet/rediscovery.yaml --tls --discovery dns
name: rediscovery
seed: 1
duration_s: 35
servers: 3
server_cores: 3   # Six seats of four would leave the fleet too few cores.
nodes: 4000
shards: 120000
replicas: 3
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
state_mb: 2000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: dark, at_s: 1, do: kill, target: [nodes], how: power}
  - {id: move, after: dark.done, do: reconfigure, add: [s4, s5, s6], remove: [s1, s2, s3]}
  - {after: move.done, do: kill, target: [s1, s2, s3], how: power}
  - {id: dawn, after: move.done, delay_s: 1, do: start, target: [nodes]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 15
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
  leader_changes: 1   # The handover to the new servers. The returning fleet causes none.
