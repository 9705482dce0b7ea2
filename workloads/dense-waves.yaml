# Planned work on dense nodes, each with 3,333 leases and 10,000 candidacies. A tenth of them is drained; then two racks in turn are
# stopped in good order and started again; then another tenth is drained. No shard is unled for more than 2 s.
# A node that is stopped counts as down from the signal, so for those waves unled_max_s is the time that the whole wave takes.
# Each event's unheld_max_s is the longest that a shard had no holder.
#   bin/tenure-lab run workloads/dense-waves.yaml --style riding --sample 100
name: dense-waves
seed: 1
duration_s: 45
servers: 5
server_cores: 4
nodes: 600
groups: {first: [0, 59], rack1: [60, 89], rack2: [90, 119], second: [120, 179]}
shards: 2000000
replicas: 3
lease_ttl_s: 3
renew_interval_s: 1
heartbeat_interval_s: 0.5
renew_batch: 16384
renew_align: node
state_mb: 600
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 10000
handovers_per_s: 0          # one whose other replicas are drained would be declined by all, and wait 0.4 s for another canvass
stale_per_s: 50
key_skew: 0.99
timeline:
  - {id: drain1, at_s: 2, do: drain, target: [first]}
  - {id: stop1, after: drain1.done, delay_s: 3, do: kill, target: [rack1], how: term}
  - {id: back1, after: stop1.done, delay_s: 3, do: start, target: [stop1]}
  - {id: stop2, after: back1, delay_s: 5, do: kill, target: [rack2], how: term}
  - {id: back2, after: stop2.done, delay_s: 3, do: start, target: [stop2]}
  - {id: drain2, after: back2, delay_s: 5, do: drain, target: [second]}
pass:
  renew_p999_ms: 500
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 2
  rejoin_max_s: 5
  catchup_max_s: 15
  memory_max_mb: 4000
  leader_changes: 0
