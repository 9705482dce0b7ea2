# The leader loses one in twenty of the packets to and from the other servers, and then its successor loses all the large
# ones. Each must give way to a server that can commit. Nodes must then write round it, since it would relay
# over the same bad link.
#   bin/tenure-lab run workloads/fleet/lossy-leader.yaml --style riding
name: lossy-leader
seed: 1
duration_s: 45
servers: 3
server_cores: 4
nodes: 4000
groups: {rack: [0, 39]}
shards: 120000
replicas: 3
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
state_mb: 100
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {at_s: 3, do: lose_packets, target: [leader], from: [servers], percent: 5, for_s: 17}
  - {at_s: 6, do: kill, target: [rack], how: power}
  - {at_s: 30, do: lose_packets, target: [leader], from: [servers], percent: 100, over_bytes: 1000, for_s: 10}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 12
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
