# writes.yaml at rates that etcd can bear.
name: writes-etcd
seed: 1
duration_s: 90
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
renew_batch: 1
state_mb: 2000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 2000
reads_per_s: 200
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: swap, at_s: 3, do: reconfigure, add: [s4], remove: [follower]}
  - {id: step6000, at_s: 50, do: set_load, writes_per_s: 6000, for_s: 6}
  - {id: step7000, at_s: 56, do: set_load, writes_per_s: 7000, for_s: 6}
  - {id: step8000, at_s: 62, do: set_load, writes_per_s: 8000, for_s: 6}
  - {id: step9500, at_s: 68, do: set_load, writes_per_s: 9500, for_s: 6}
  - {id: step11000, at_s: 74, do: set_load, writes_per_s: 11000, for_s: 6}
  - {id: step14000, at_s: 80, do: set_load, writes_per_s: 14000, for_s: 6}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 12
  rejoin_max_s: 5
  catchup_max_s: 80
  memory_max_mb: 30000
