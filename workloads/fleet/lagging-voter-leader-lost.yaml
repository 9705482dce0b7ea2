# Twice, the leader loses power while the voter that its successor needs is ten seconds behind: first on a thin link, and
# then just after a restart. Nothing commits for several ttls, and no lease may lapse. Writes are refused with a hint meanwhile.
#   bin/tenure-lab run workloads/fleet/lagging-voter-leader-lost.yaml --style riding
name: lagging-voter-leader-lost
seed: 1
duration_s: 60
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
lease_ttl_s: 2
renew_interval_s: 0.5
heartbeat_interval_s: 0.5
renew_batch: 1024
renew_align: node
state_mb: 2000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 0              # Only a leader in office can call a token stale, and the request is given up after one ttl.
key_skew: 0.99
timeline:
  # The log grows by about 60 Mbit/s, and the link passes a sixth of that.
  - {at_s: 2, do: slow_net, target: [follower], mbit_s: 10, for_s: 18}
  - {at_s: 2, do: set_load, shed: true, for_s: 24}
  - {at_s: 13, do: set_load, handovers_per_s: 0, for_s: 13}
  - {id: first, at_s: 14, do: kill, target: [leader], how: power}
  - {at_s: 22, do: start, target: [first]}
  # A follower is away for ten seconds, and has five or six of catching up ahead of it.
  - {id: away, at_s: 32, do: kill, target: [follower]}
  - {at_s: 42, do: slow_net, target: [away], mbit_s: 100, for_s: 10}
  - {at_s: 42, do: start, target: [away]}
  - {at_s: 42, do: set_load, handovers_per_s: 0, shed: true, for_s: 13}
  - {id: second, at_s: 44, do: kill, target: [leader], how: power}
  - {at_s: 53, do: start, target: [second]}
pass:
  renew_p999_ms: 500
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 2
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
  leader_changes: 4
