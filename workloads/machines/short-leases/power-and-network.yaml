# ../power-and-network.yaml with leases of two seconds. Three hosts; give --style riding.
name: power-and-network-2s
seed: 1
duration_s: 130
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 2
renew_interval_s: 0.4
heartbeat_interval_s: 0.4
renew_batch: 1024
renew_align: node
state_mb: 2000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: crash, at_s: 10, do: kill, target: [leader], how: power}
  - {after: crash, delay_s: 10, do: start, target: [crash]}
  - {id: island, at_s: 35, do: cut, target: [leader], from: [rest], for_s: 12}
  - {id: deaf, at_s: 60, do: cut, target: [leader], from: [servers], one_way: true, for_s: 12}
  - {id: unreachable, at_s: 85, do: cut, target: [leader], from: [nodes], for_s: 12}
  - {id: blackout, at_s: 105, do: kill, target: [servers], how: power, excuse_s: 10}
  - {after: blackout, delay_s: 3, do: start, target: [blackout]}
pass:
  renew_p999_ms: 1000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 4
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
