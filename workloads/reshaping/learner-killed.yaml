# A learner is killed halfway through a snapshot that takes it about 10 s. It is started again, catches up, and
# only then votes. The nodes notice nothing.
#   bin/tenure-lab run workloads/reshaping/learner-killed.yaml
name: learner-killed
seed: 1
duration_s: 40
servers: 3
server_cores: 1
nodes: 200
shards: 6000
replicas: 3
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
state_mb: 100
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 1000
reads_per_s: 200
handovers_per_s: 10
stale_per_s: 10
key_skew: 0.99
timeline:
  - {at_s: 1, do: slow_net, target: [s4], mbit_s: 80}
  - {id: swap, at_s: 1, do: reconfigure, add: [s4], remove: [follower]}
  - {id: crash, after: swap.catchup, delay_s: 5, do: kill, target: [s4]}
  - {after: crash.done, delay_s: 2, do: start, target: [s4]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 5
  rejoin_max_s: 5
  catchup_max_s: 30
  memory_max_mb: 1000
  leader_changes: 0
