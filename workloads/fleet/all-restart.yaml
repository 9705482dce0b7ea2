# The main job's load, while all servers restart together. No lease is lost. For the step from a build that cannot run beside this one,
# run that build's own lab, so that the nodes are its too:
#   FIRST=OLD/bin/tenure THEN=$PWD/bin/tenure OLD/bin/tenure-lab run workloads/fleet/all-restart.yaml --program verify/next/then
name: all-restart
seed: 1
duration_s: 35
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 10
renew_interval_s: 3         # 40,000 renewals/s
heartbeat_interval_s: 0.5   # 8,000 heartbeats/s
renew_batch: 1
state_mb: 2000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: stop, at_s: 10, do: kill, target: [servers], how: term, excuse_s: 7}
  - {id: start, after: stop.done, do: start, target: [servers]}
pass:
  renew_p999_ms: 1000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 12
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
