# etcd fails this with two holders: its leader is deposed while it revokes a batch of leases, whose nodes
# then come back and renew them. revoked/main.go shows the same without the lab.
#   bin/tenure-lab run verify/drivers/etcd/testdata/revoked.yaml --system etcd
name: revoked
seed: 1
duration_s: 30
servers: 3
server_cores: 1
nodes: 500
groups: {rack: [0, 399]}
shards: 1000
replicas: 3
lease_ttl_s: 4
renew_interval_s: 0.25
heartbeat_interval_s: 0.25
renew_align: node
state_mb: 0.3
value_bytes: [[256, 1]]
writes_per_s: 50
reads_per_s: 50
handovers_per_s: 0
stale_per_s: 0
key_skew: 0
timeline:
  - {at_s: 1, do: slow_sync, target: [servers], delay_ms: 40, for_s: 6}   # So that a batch takes a second or two.
  - {at_s: 1, do: pause, target: [rack], for_s: 7}
  - {at_s: 5.7, do: pause, target: [leader], for_s: 3, excuse_s: 5}
pass: {renew_p999_ms: 4000, wait_max_ms: 4000, lost_leases: 1000, unled_max_s: 20, rejoin_max_s: 5, catchup_max_s: 20, memory_max_mb: 1000}
