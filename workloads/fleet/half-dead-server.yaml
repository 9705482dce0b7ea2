# A follower loses two in five of its packets, to nodes and servers alike, while a zone is drained and that server is replaced.
# Then the leader does the same.
# It has been run only with a tenth of these nodes; see journal/serving/sound-leaders.md.
#   bin/tenure-lab run workloads/fleet/half-dead-server.yaml --style riding --sample 100
name: half-dead-server
seed: 1
duration_s: 36
servers: 3
server_cores: 4
nodes: 3000
groups: {zone: [0, 999]}
shards: 60000
replicas: 3
lease_ttl_s: 4
renew_interval_s: 1
heartbeat_interval_s: 1
renew_batch: 16384
renew_align: node
state_mb: 20
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 10000
reads_per_s: 2000
handovers_per_s: 0
stale_per_s: 10
key_skew: 0.99
timeline:
  - {at_s: 1, do: transfer, target: [s1]}
  - {at_s: 6, do: lose_packets, target: [s2], from: [rest], percent: 40}
  - {at_s: 7, do: drain, target: [zone]}
  - {at_s: 8, do: reconfigure, add: [s4], remove: [s2]}
  - {at_s: 20, do: lose_packets, target: [s1], from: [rest], percent: 40}
  - {at_s: 22, do: reconfigure, add: [s5], remove: [s1]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 4
  rejoin_max_s: 5
  catchup_max_s: 14
  memory_max_mb: 3000
