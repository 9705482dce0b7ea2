# Nine hosts, and as many machines for the fleet as can be had. All servers are replaced under load, the leader is lost,
# and a third of the fleet is. Then the whole fleet is off while they are replaced again, and must find the new ones.
name: new-cluster
seed: 1
duration_s: 270
servers: 3
server_cores: 4
nodes: 4000
groups: {zone: [0, 1332]}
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
  - {id: move, at_s: 10, do: reconfigure, add: [s4, s5, s6], remove: [s1, s2, s3]}
  - {after: move.done, do: kill, target: [s1, s2, s3], how: power}
  - {id: crash, at_s: 90, do: kill, target: [leader], how: power}
  - {after: crash, delay_s: 10, do: start, target: [crash]}
  - {id: zone_off, at_s: 120, do: kill, target: [zone], how: power}
  - {after: zone_off, delay_s: 20, do: start, target: [zone]}
  - {id: dark, at_s: 160, do: kill, target: [nodes], how: power}
  - {id: again, at_s: 162, do: reconfigure, add: [s7, s8, s9], remove: [s4, s5, s6]}
  - {after: again.done, do: kill, target: [s4, s5, s6], how: power}
  - {id: dawn, at_s: 230, do: start, target: [nodes]}
pass:
  renew_p999_ms: 1000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 15
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
