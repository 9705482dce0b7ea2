# Ten racks of 400 nodes lose power in turn, with leases of one second. The limit is for the worst of the ten.
#   bin/tenure-lab run workloads/bench/racks-lost.yaml --style riding --sample 10
name: racks-lost
seed: 1
duration_s: 52
servers: 3
server_cores: 4
nodes: 4000
groups: {a: [0, 399], b: [400, 799], c: [800, 1199], d: [1200, 1599], e: [1600, 1999], f: [2000, 2399], g: [2400, 2799], h: [2800, 3199], i: [3200, 3599], j: [3600, 3999]}
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 1
renew_interval_s: 0.2
heartbeat_interval_s: 0.2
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
  - {after: a_off, delay_s: 2.5, do: start, target: [a]}
  - {id: b_off, at_s: 7, do: kill, target: [b], how: power}
  - {after: b_off, delay_s: 2.5, do: start, target: [b]}
  - {id: c_off, at_s: 12, do: kill, target: [c], how: power}
  - {after: c_off, delay_s: 2.5, do: start, target: [c]}
  - {id: d_off, at_s: 17, do: kill, target: [d], how: power}
  - {after: d_off, delay_s: 2.5, do: start, target: [d]}
  - {id: e_off, at_s: 22, do: kill, target: [e], how: power}
  - {after: e_off, delay_s: 2.5, do: start, target: [e]}
  - {id: f_off, at_s: 27, do: kill, target: [f], how: power}
  - {after: f_off, delay_s: 2.5, do: start, target: [f]}
  - {id: g_off, at_s: 32, do: kill, target: [g], how: power}
  - {after: g_off, delay_s: 2.5, do: start, target: [g]}
  - {id: h_off, at_s: 37, do: kill, target: [h], how: power}
  - {after: h_off, delay_s: 2.5, do: start, target: [h]}
  - {id: i_off, at_s: 42, do: kill, target: [i], how: power}
  - {after: i_off, delay_s: 2.5, do: start, target: [i]}
  - {id: j_off, at_s: 47, do: kill, target: [j], how: power}
  - {after: j_off, delay_s: 2.5, do: start, target: [j]}
pass:
  renew_p999_ms: 500
  wait_max_ms: 1000
  lost_leases: 0
  unled_max_s: 1.15
  rejoin_max_s: 2
  catchup_max_s: 30
  memory_max_mb: 2000
