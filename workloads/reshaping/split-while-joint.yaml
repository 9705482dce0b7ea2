# The old majority is cut off from the new one while the configuration is joint, and the nodes reach both. Neither
# side may answer alone, and the move finishes once they meet.
#   bin/tenure-lab run workloads/reshaping/split-while-joint.yaml
name: split-while-joint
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
state_mb: 20
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 1000
reads_per_s: 200
handovers_per_s: 10
stale_per_s: 10
key_skew: 0.99
timeline:
  # All the old servers against all the new.
  - {id: first, at_s: 1, do: reconfigure, add: [s4, s5, s6], remove: [s1, s2, s3]}
  - {after: first.joint, delay_s: 0.1, do: cut, target: [s1, s2, s3], from: [s4, s5, s6], for_s: 4, excuse_s: 5}
  - {after: first.done, do: kill, target: [s1, s2, s3], how: power}
  # Each side has a majority of one set, and a minority of the other.
  - {id: second, after: first.done, delay_s: 5, do: reconfigure, add: [s7, s8, s9], remove: [s4, s5, s6]}
  - {after: second.joint, delay_s: 0.1, do: cut, target: [s4, s5, s7], from: [s6, s8, s9], for_s: 4, excuse_s: 5}
  - {after: second.done, do: kill, target: [s4, s5, s6], how: power}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 5
  rejoin_max_s: 5
  catchup_max_s: 30
  memory_max_mb: 1000
