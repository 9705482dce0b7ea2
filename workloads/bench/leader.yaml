# Harrowgate's load while the leader loses power, is killed, and is stopped, four times each. One key
# for each shard, so that etcd loads it in seconds.
name: leader
seed: 1
duration_s: 66
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
renew_batch: 1
state_mb: 35
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: power1, at_s: 2, do: kill, target: [leader], how: power}
  - {id: back1, after: power1.done, delay_s: 2.5, do: start, target: [power1]}
  - {id: crash1, after: back1.done, delay_s: 1.5, do: kill, target: [leader], how: crash}
  - {id: back2, after: crash1.done, delay_s: 2.5, do: start, target: [crash1]}
  - {id: term1, after: back2.done, delay_s: 1.5, do: kill, target: [leader], how: term}
  - {id: back3, after: term1.done, delay_s: 1.5, do: start, target: [term1]}
  - {id: power2, after: back3.done, delay_s: 1.5, do: kill, target: [leader], how: power}
  - {id: back4, after: power2.done, delay_s: 2.5, do: start, target: [power2]}
  - {id: crash2, after: back4.done, delay_s: 1.5, do: kill, target: [leader], how: crash}
  - {id: back5, after: crash2.done, delay_s: 2.5, do: start, target: [crash2]}
  - {id: term2, after: back5.done, delay_s: 1.5, do: kill, target: [leader], how: term}
  - {id: back6, after: term2.done, delay_s: 1.5, do: start, target: [term2]}
  - {id: power3, after: back6.done, delay_s: 1.5, do: kill, target: [leader], how: power}
  - {id: back7, after: power3.done, delay_s: 2.5, do: start, target: [power3]}
  - {id: crash3, after: back7.done, delay_s: 1.5, do: kill, target: [leader], how: crash}
  - {id: back8, after: crash3.done, delay_s: 2.5, do: start, target: [crash3]}
  - {id: term3, after: back8.done, delay_s: 1.5, do: kill, target: [leader], how: term}
  - {id: back9, after: term3.done, delay_s: 1.5, do: start, target: [term3]}
  - {id: power4, after: back9.done, delay_s: 1.5, do: kill, target: [leader], how: power}
  - {id: back10, after: power4.done, delay_s: 2.5, do: start, target: [power4]}
  - {id: crash4, after: back10.done, delay_s: 1.5, do: kill, target: [leader], how: crash}
  - {id: back11, after: crash4.done, delay_s: 2.5, do: start, target: [crash4]}
  - {id: term4, after: back11.done, delay_s: 1.5, do: kill, target: [leader], how: term}
  - {id: back12, after: term4.done, delay_s: 1.5, do: start, target: [term4]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 12
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
