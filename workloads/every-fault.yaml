# Every trigger, action and option of the schema, at a small size. It needs root.
name: every-fault
seed: 1
duration_s: 100
servers: 3
server_cores: 1
nodes: 90
groups: {a: [0, 14], b: [15, 29], c: [20, 44]}
shards: 1800
replicas: 3
placement_skew: 0.5
lease_ttl_s: 4
renew_interval_s: 1
heartbeat_interval_s: 0.5
renew_batch: 16
renew_align: node
state_mb: 30
value_bytes: [[64, 80], [4000, 20]]
writes_per_s: 400
reads_per_s: 200
handovers_per_s: 10
stale_per_s: 10
key_skew: 0.99
discovery_lag_s: 2
timeline:
  # Nodes.
  - {id: frozen, at_s: 1, do: pause, target: [a], for_s: 6}
  - {id: leaving, at_s: 2, do: kill, target: [b], how: term}
  - {after: leaving.done, delay_s: 2, do: start, target: [leaving]}
  - {id: island, after: frozen.done, delay_s: 1, do: cut, target: [c], from: [rest], for_s: 6}
  - {id: dark, after: island.done, delay_s: 1, do: kill, target: [a], how: power}
  - {after: dark, delay_s: 5, do: start, target: [a]}
  - {at_s: 3, do: set_load, writes_per_s: 3000, key_skew: 1.3, shed: true, for_s: 3}
  # Servers.
  - {id: backup, at_s: 1, do: copy_disk, target: [s3]}
  - {id: deaf, after: backup.done, delay_s: 1, do: cut, target: [leader], from: [rest], one_way: true}
  - {id: heard, after: deaf, delay_s: 3, do: undo, event: deaf}
  - {id: stall, after: heard.done, delay_s: 1, do: stall_disk, target: [leader], for_s: 3}
  - {id: old, after: stall.done, delay_s: 1, do: kill, target: [s3]}
  - {id: restored, after: old.done, do: start, target: [s3], disk: copy}
  - {id: lost, after: restored.done, delay_s: 1, do: kill, target: [follower], how: power}
  - {id: wiped, after: lost.done, delay_s: 1, do: start, target: [lost], disk: empty}
  - {id: outage, after: wiped.done, delay_s: 1, do: pause, target: [servers], for_s: 6, excuse_s: 9}
  # Reshapes.
  - {id: few, after: outage.done, delay_s: 3, do: reconfigure, remove: [follower], expect: refused}
  - {after: few.done, do: slow_net, target: [s4], mbit_s: 8, delay_ms: 50}
  - {id: slow, after: few.done, do: reconfigure, add: [s4], expect: cancelled, steady_s: 3}
  - {after: slow.catchup, do: reconfigure, add: [s5], expect: refused}
  - {after: slow.catchup, delay_s: 4, do: undo, event: slow}
  - {id: move, after: slow.done, delay_s: 1, do: reconfigure, add: [s5, s6, s7], remove: [s1, s2, s3]}
  - {id: split, after: move.joint, do: cut, target: [s1, s2, s3], from: [s5, s6, s7], for_s: 2, excuse_s: 4}
  - {after: move.done, do: kill, target: [s1, s2, s3, s4], how: power}
  - {id: swap, after: move.done, delay_s: 5, do: reconfigure, add: [s8], remove: [leader]}
  - {id: crash, after: swap.joint, do: kill, target: [leader]}
  - {after: crash.done, delay_s: 1, do: start, target: [crash]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 9
  rejoin_max_s: 5
  catchup_max_s: 20
  memory_max_mb: 1000
