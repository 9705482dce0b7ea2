# The fleet sends more packets than one server's link will pass, and fewer than two will. The leader loses
# power, and later the whole fleet does and returns.
#   bin/tenure-lab run workloads/fleet/narrow-links.yaml --style riding --tls --packets 45000
name: narrow-links
seed: 1
duration_s: 60
servers: 3
server_cores: 6
nodes: 4000
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
renew_batch: 1000
state_mb: 100
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: crash, at_s: 10, do: kill, target: [leader], how: power}
  - {at_s: 15, do: start, target: [crash]}
  - {id: dark, at_s: 25, do: kill, target: [nodes], how: power}
  - {id: back, at_s: 37, do: start, target: [nodes]}
pass:
  renew_p999_ms: 1000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 12
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
