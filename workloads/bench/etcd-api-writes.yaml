# Ever more writes through etcd's API, to find the most that are borne. It is meant to end in overload.
name: etcd-api-writes
seed: 1
duration_s: 22
servers: 3
server_cores: 4
nodes: 1000
shards: 10000
replicas: 3
lease_ttl_s: 6
renew_interval_s: 2
heartbeat_interval_s: 0.5
state_mb: 3
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 2000
reads_per_s: 200
handovers_per_s: 5
stale_per_s: 5
key_skew: 0.99
timeline:
  - {id: step5000, at_s: 0, do: set_load, writes_per_s: 5000, for_s: 3}
  - {id: step7000, at_s: 3, do: set_load, writes_per_s: 7000, for_s: 3}
  - {id: step10000, at_s: 6, do: set_load, writes_per_s: 10000, for_s: 3}
  - {id: step14000, at_s: 9, do: set_load, writes_per_s: 14000, for_s: 3}
  - {id: step20000, at_s: 12, do: set_load, writes_per_s: 20000, for_s: 3}
  - {id: step28000, at_s: 15, do: set_load, writes_per_s: 28000, for_s: 3}
  - {id: step40000, at_s: 18, do: set_load, writes_per_s: 40000, for_s: 3}
pass: {renew_p999_ms: 2000, wait_max_ms: 2000, lost_leases: 0, unled_max_s: 8, rejoin_max_s: 5, catchup_max_s: 20, memory_max_mb: 3000}
