# A third of the fleet loses power, and the leader changes every 3 s for two ttls. That does not keep the dead
# nodes' leases alive: their shards are led again within ttl + 5 s.
#   bin/tenure-lab run workloads/fleet/restless-leaders.yaml
name: restless-leaders
seed: 1
duration_s: 28
servers: 3
server_cores: 4
nodes: 4000
groups: {third: [0, 1333]}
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
  - {at_s: 3, do: pause, target: [leader], for_s: 1}
  - {at_s: 6, do: pause, target: [leader], for_s: 1}
  - {at_s: 9, do: pause, target: [leader], for_s: 1}
  - {at_s: 12, do: pause, target: [leader], for_s: 1}
  - {at_s: 15, do: pause, target: [leader], for_s: 1}
  - {at_s: 18, do: pause, target: [leader], for_s: 1}
  - {at_s: 21, do: pause, target: [leader], for_s: 1}
  - {at_s: 24, do: pause, target: [leader], for_s: 1}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 15
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
