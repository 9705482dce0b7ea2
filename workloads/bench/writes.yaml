# Over 2 GB and beside Harrowgate's renewals: a server is replaced, and then the writes climb in steps.
name: writes
seed: 1
duration_s: 60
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
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: swap, at_s: 3, do: reconfigure, add: [s4], remove: [follower]}
  - {id: step60000, at_s: 20, do: set_load, writes_per_s: 60000, for_s: 6}
  - {id: step80000, at_s: 26, do: set_load, writes_per_s: 80000, for_s: 6}
  - {id: step95000, at_s: 32, do: set_load, writes_per_s: 95000, for_s: 6}
  - {id: step110000, at_s: 38, do: set_load, writes_per_s: 110000, for_s: 6}
  - {id: step140000, at_s: 44, do: set_load, writes_per_s: 140000, for_s: 6}
  - {id: step180000, at_s: 50, do: set_load, writes_per_s: 180000, for_s: 6}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 12
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
