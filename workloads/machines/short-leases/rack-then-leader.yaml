# ../../bench/rack-then-leader.yaml with leases of one second. Three hosts; give --style riding.
name: rack-then-leader-1s
seed: 1
duration_s: 102
servers: 3
server_cores: 4
nodes: 4000
groups: {a: [0, 399], b: [400, 799], c: [800, 1199], d: [1200, 1599], e: [1600, 1999], f: [2000, 2399], g: [2400, 2799], h: [2800, 3199], i: [3200, 3599], j: [3600, 3999]}
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 1
renew_interval_s: 0.25
heartbeat_interval_s: 0.25
renew_batch: 1024
renew_align: node
state_mb: 100
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: a_off, at_s: 2, do: kill, target: [a], how: power}
  - {id: a_leader, after: a_off, delay_s: 0.05, do: kill, target: [leader], how: power}
  - {after: a_off, delay_s: 4, do: start, target: [a, a_leader]}
  - {id: b_off, at_s: 12, do: kill, target: [b], how: power}
  - {id: b_leader, after: b_off, delay_s: 0.15, do: kill, target: [leader], how: power}
  - {after: b_off, delay_s: 4, do: start, target: [b, b_leader]}
  - {id: c_off, at_s: 22, do: kill, target: [c], how: power}
  - {id: c_leader, after: c_off, delay_s: 0.25, do: kill, target: [leader], how: power}
  - {after: c_off, delay_s: 4, do: start, target: [c, c_leader]}
  - {id: d_off, at_s: 32, do: kill, target: [d], how: power}
  - {id: d_leader, after: d_off, delay_s: 0.35, do: kill, target: [leader], how: power}
  - {after: d_off, delay_s: 4, do: start, target: [d, d_leader]}
  - {id: e_off, at_s: 42, do: kill, target: [e], how: power}
  - {id: e_leader, after: e_off, delay_s: 0.45, do: kill, target: [leader], how: power}
  - {after: e_off, delay_s: 4, do: start, target: [e, e_leader]}
  - {id: f_off, at_s: 52, do: kill, target: [f], how: power}
  - {id: f_leader, after: f_off, delay_s: 0.55, do: kill, target: [leader], how: power}
  - {after: f_off, delay_s: 4, do: start, target: [f, f_leader]}
  - {id: g_off, at_s: 62, do: kill, target: [g], how: power}
  - {id: g_leader, after: g_off, delay_s: 0.65, do: kill, target: [leader], how: power}
  - {after: g_off, delay_s: 4, do: start, target: [g, g_leader]}
  - {id: h_off, at_s: 72, do: kill, target: [h], how: power}
  - {id: h_leader, after: h_off, delay_s: 0.75, do: kill, target: [leader], how: power}
  - {after: h_off, delay_s: 4, do: start, target: [h, h_leader]}
  - {id: i_off, at_s: 82, do: kill, target: [i], how: power}
  - {id: i_leader, after: i_off, delay_s: 0.85, do: kill, target: [leader], how: power}
  - {after: i_off, delay_s: 4, do: start, target: [i, i_leader]}
  - {id: j_off, at_s: 92, do: kill, target: [j], how: power}
  - {id: j_leader, after: j_off, delay_s: 0.95, do: kill, target: [leader], how: power}
  - {after: j_off, delay_s: 4, do: start, target: [j, j_leader]}
pass:
  renew_p999_ms: 500
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 1.5
  rejoin_max_s: 2
  catchup_max_s: 30
  memory_max_mb: 2000
