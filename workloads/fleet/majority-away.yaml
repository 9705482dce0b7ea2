# Two servers of three are without power for three ttls, so every lease lapses. Within 5 s of their return the
# holders have resumed with their own tokens: nothing is granted, so no shard has moved.
#   bin/tenure-lab run workloads/fleet/majority-away.yaml
name: majority-away
seed: 1
duration_s: 48
servers: 3
server_cores: 4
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
handovers_per_s: 0
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: away, at_s: 2, do: kill, target: [leader, follower], how: power, excuse_s: 35}
  - {after: away, delay_s: 30, do: start, target: [away]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 0
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
  grants: 0
