# The processes of ten nodes crash, one by one, on machines that live. Their coroners prove it, so no shard waits for
# the ttl. The limit is for the worst of the ten.
#   bin/tenure-lab run workloads/bench/process-crashes.yaml --style riding --tls --sample 10
name: process-crashes
seed: 1
duration_s: 24
servers: 3
server_cores: 4
nodes: 4000
groups: {a: [0, 0], b: [1, 1], c: [2, 2], d: [3, 3], e: [4, 4], f: [5, 5], g: [6, 6], h: [7, 7], i: [8, 8], j: [9, 9], watched: [0, 9]}
coroners: [watched]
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
  - {id: a_dies, at_s: 3, do: kill, target: [a]}
  - {id: b_dies, at_s: 5, do: kill, target: [b]}
  - {id: c_dies, at_s: 7, do: kill, target: [c]}
  - {id: d_dies, at_s: 9, do: kill, target: [d]}
  - {id: e_dies, at_s: 11, do: kill, target: [e]}
  - {id: f_dies, at_s: 13, do: kill, target: [f]}
  - {id: g_dies, at_s: 15, do: kill, target: [g]}
  - {id: h_dies, at_s: 17, do: kill, target: [h]}
  - {id: i_dies, at_s: 19, do: kill, target: [i]}
  - {id: j_dies, at_s: 21, do: kill, target: [j]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 0.1
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
