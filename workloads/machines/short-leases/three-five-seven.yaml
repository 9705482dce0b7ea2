# ../three-five-seven.yaml with leases of two seconds. Ten hosts; give --style riding.
name: three-five-seven-2s
seed: 1
duration_s: 240
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 2
renew_interval_s: 0.4
heartbeat_interval_s: 0.4
renew_batch: 1024
renew_align: node
state_mb: 2000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: five, at_s: 15, do: reconfigure, add: [s4, s5]}
  - {id: far, after: five.done, delay_s: 5, do: slow_net, target: [servers], delay_ms: 5}
  - {id: seven, after: five.done, delay_s: 10, do: reconfigure, add: [s6, s7]}
  - {id: frozen, after: seven.joint, do: pause, target: [leader, follower, s7]}
  - {id: dark, after: frozen, delay_s: 2, do: kill, target: [frozen], how: power}
  - {id: back, after: dark, delay_s: 5, do: start, target: [dark]}
  - {after: back.done, do: undo, event: far}
  - {id: three, after: back.done, delay_s: 15, do: reconfigure, add: [s8, s9, s10], remove: [s1, s2, s3, s4, s5, s6, s7]}
  - {after: three.done, delay_s: 15, do: kill, target: [s1, s2, s3, s4, s5, s6, s7], how: term}
pass:
  renew_p999_ms: 1500
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 4
  rejoin_max_s: 5
  catchup_max_s: 95
  memory_max_mb: 3000
