# A load that etcd bears, sent through etcd's API, while the leader loses power three times.
name: etcd-api-leader
seed: 1
duration_s: 20
servers: 3
server_cores: 4
nodes: 1000
shards: 10000
replicas: 3
lease_ttl_s: 6
renew_interval_s: 2
heartbeat_interval_s: 0.5
state_mb: 3
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 2000
reads_per_s: 200
handovers_per_s: 5
stale_per_s: 5
key_skew: 0.99
timeline:
  - {id: power1, at_s: 1, do: kill, target: [leader], how: power}
  - {id: back1, after: power1.done, delay_s: 3, do: start, target: [power1]}
  - {id: power2, after: back1.done, delay_s: 3, do: kill, target: [leader], how: power}
  - {id: back2, after: power2.done, delay_s: 3, do: start, target: [power2]}
  - {id: power3, after: back2.done, delay_s: 3, do: kill, target: [leader], how: power}
pass: {renew_p999_ms: 2000, wait_max_ms: 2000, lost_leases: 0, unled_max_s: 8, rejoin_max_s: 5, catchup_max_s: 20, memory_max_mb: 3000}
