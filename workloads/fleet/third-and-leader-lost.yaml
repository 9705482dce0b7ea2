# A third of the fleet loses power, and the leader follows just before their leases would have expired. Every
# shard with a live replica is led again within ttl + 5 s. Later another third goes in the same instant as the
# leader.
#   bin/tenure-lab run workloads/fleet/third-and-leader-lost.yaml
name: third-and-leader-lost
seed: 1
duration_s: 48
servers: 3
server_cores: 4
nodes: 4000
groups: {third: [0, 1333], another: [1334, 2667]}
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
  - {id: dark, at_s: 3, do: kill, target: [third], how: power}
  - {id: late, after: dark, delay_s: 9, do: kill, target: [leader], how: power}
  - {after: late, delay_s: 2, do: start, target: [late]}
  - {at_s: 27, do: kill, target: [another, leader], how: power}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 15
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
