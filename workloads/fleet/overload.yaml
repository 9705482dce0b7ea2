# Writes come at five times what the cluster can take, or more. They are refused with hints, no lease is lost, and
# memory stays level. The values are large, since the lab could not send five times as many small ones as the
# cluster takes; before and after the surge they make the same bytes a second as main-job.yaml. On a faster disk,
# check in the report that the surge was still five times what was served.
#   bin/tenure-lab run workloads/fleet/overload.yaml
name: overload
seed: 1
duration_s: 22
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
state_mb: 2000
value_bytes: [[16000, 1]]
writes_per_s: 350
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: surge, at_s: 4, do: set_load, writes_per_s: 50000, shed: true, for_s: 8}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 5
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
