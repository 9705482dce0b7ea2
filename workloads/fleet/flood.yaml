# As overload.yaml, but the writes are small, so what gives way is reading them and not storing them. The
# servers have two cores, which take about 70,000 a second, so that the lab can send five times as many.
#   bin/tenure-lab run workloads/fleet/flood.yaml --style riding
name: flood
seed: 1
duration_s: 30
servers: 3
server_cores: 2
nodes: 4000
shards: 120000
replicas: 3
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
state_mb: 100
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 10000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: flood, at_s: 3, do: set_load, writes_per_s: 350000, shed: true, for_s: 18}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 5
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
