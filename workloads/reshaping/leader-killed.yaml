# Five moves to three new servers, with the leader killed in another phase of each. Every move finishes.
#   bin/tenure-lab run workloads/reshaping/leader-killed.yaml
name: leader-killed
seed: 1
duration_s: 55
servers: 3
server_cores: 1
nodes: 200
shards: 6000
replicas: 3
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
state_mb: 20
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 1000
reads_per_s: 200
handovers_per_s: 10
stale_per_s: 10
key_skew: 0.99
timeline:
  # While the newcomers catch up.
  - {id: first, at_s: 1, do: reconfigure, add: [s4, s5, s6], remove: [s1, s2, s3]}
  - {id: crash1, after: first.catchup, do: kill, target: [leader]}
  - {after: first.done, delay_s: 0.5, do: start, target: [crash1]}
  - {after: first.done, delay_s: 2, do: kill, target: [s1, s2, s3], how: power}
  # As the joint configuration is appended.
  - {id: second, after: first.done, delay_s: 3, do: reconfigure, add: [s7, s8, s9], remove: [s4, s5, s6]}
  - {id: crash2, after: second.joint, do: kill, target: [leader]}
  - {after: second.done, delay_s: 0.5, do: start, target: [crash2]}
  - {after: second.done, delay_s: 2, do: kill, target: [s4, s5, s6], how: power}
  # While joint. The lab holds each phase for 200 ms.
  - {id: third, after: second.done, delay_s: 3, do: reconfigure, add: [s10, s11, s12], remove: [s7, s8, s9]}
  - {id: crash3, after: third.joint, delay_s: 0.3, do: kill, target: [leader]}
  - {after: third.done, delay_s: 0.5, do: start, target: [crash3]}
  - {after: third.done, delay_s: 2, do: kill, target: [s7, s8, s9], how: power}
  # Just after it has handed over to a new server.
  - {id: fourth, after: third.done, delay_s: 3, do: reconfigure, add: [s13, s14, s15], remove: [s10, s11, s12]}
  - {id: crash4, after: fourth.joint, delay_s: 0.5, do: kill, target: [leader]}
  - {after: fourth.done, delay_s: 0.5, do: start, target: [crash4]}
  - {after: fourth.done, delay_s: 2, do: kill, target: [s10, s11, s12], how: power}
  # As the joint configuration is left.
  - {id: fifth, after: fourth.done, delay_s: 3, do: reconfigure, add: [s16, s17, s18], remove: [s13, s14, s15]}
  - {id: crash5, after: fifth.joint, delay_s: 0.72, do: kill, target: [leader]}
  - {after: fifth.done, delay_s: 0.5, do: start, target: [crash5]}
  - {after: fifth.done, delay_s: 2, do: kill, target: [s13, s14, s15], how: power}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 5
  rejoin_max_s: 5
  catchup_max_s: 30
  memory_max_mb: 1000
