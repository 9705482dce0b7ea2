# For three servers that you run, on machines whose power you can cut so that unsynced writes are lost; give the fleet
# --servers and --style riding. All lose power at once, then each in turn, and then all again. A cut must empty --witness-dir too.
name: power-cuts
seed: 1
duration_s: 130
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 3
renew_interval_s: 0.5
heartbeat_interval_s: 0.5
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
  - {id: blackout, at_s: 15, do: kill, target: [servers], how: power, excuse_s: 15}
  - {after: blackout, delay_s: 3, do: start, target: [blackout]}
  - {id: first, at_s: 45, do: kill, target: [s1], how: power}
  - {after: first, delay_s: 3, do: start, target: [first]}
  - {id: second, at_s: 65, do: kill, target: [s2], how: power}
  - {after: second, delay_s: 3, do: start, target: [second]}
  - {id: third, at_s: 85, do: kill, target: [s3], how: power}
  - {after: third, delay_s: 3, do: start, target: [third]}
  - {id: again, at_s: 110, do: kill, target: [servers], how: power, excuse_s: 15}
  - {after: again, delay_s: 3, do: start, target: [again]}
pass:
  renew_p999_ms: 1000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 4
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
