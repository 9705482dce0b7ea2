# Harrowgate's steady load, for verify/compat/flood.sh to flood etcd's API beside.
name: etcd-api-flood
seed: 1
duration_s: 55
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
renew_batch: 1
state_mb: 50
value_bytes: [[256, 1]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline: []
pass: {renew_p999_ms: 1500, wait_max_ms: 2000, lost_leases: 0, unled_max_s: 5, rejoin_max_s: 5, catchup_max_s: 95, memory_max_mb: 3000}
