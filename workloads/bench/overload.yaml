# Writes that may be shed climb in steps, from Harrowgate's rate to ten times what servers of two cores can carry.
# Past the knee the writes that are served should stay level, and the renewals should not notice.
# Each step has a second to settle, and is then measured for two whole intervals of renewal.
name: overload-steps
seed: 1
duration_s: 63
servers: 3
server_cores: 2
nodes: 4000
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
renew_batch: 1
state_mb: 100
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: step20000, at_s: 1, do: set_load, writes_per_s: 20000, shed: true, for_s: 7}
  - {id: step35000, at_s: 8, do: set_load, writes_per_s: 35000, shed: true, for_s: 7}
  - {id: step60000, at_s: 15, do: set_load, writes_per_s: 60000, shed: true, for_s: 7}
  - {id: step100000, at_s: 22, do: set_load, writes_per_s: 100000, shed: true, for_s: 7}
  - {id: step170000, at_s: 29, do: set_load, writes_per_s: 170000, shed: true, for_s: 7}
  - {id: step280000, at_s: 36, do: set_load, writes_per_s: 280000, shed: true, for_s: 7}
  - {id: step450000, at_s: 43, do: set_load, writes_per_s: 450000, shed: true, for_s: 7}
  - {id: step700000, at_s: 50, do: set_load, writes_per_s: 700000, shed: true, for_s: 7}
  - {id: drain, at_s: 56, do: set_load, shed: true, reads_per_s: 2000, for_s: 4}
  - {id: calm, at_s: 60, do: set_load, writes_per_s: 20000, steady_s: 3}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 5
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
