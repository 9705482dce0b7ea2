# Only s1 and s3 have the latest writes. s1 is away when s3 comes back with an old copy of its disk and meets s2,
# which lags. The two must not serve. When s1 returns nothing is lost, and s3 becomes a voter again with no
# operator.
#   bin/tenure-lab run workloads/reshaping/old-disk.yaml
name: old-disk
seed: 1
duration_s: 32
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
  - {id: lag, at_s: 2, do: kill, target: [s2]}
  # Copied after s2 has gone, so that s2 knows nothing against the copy.
  - {at_s: 3, do: copy_disk, target: [s3]}
  - {id: away, at_s: 7, do: kill, target: [s1, s3], how: power, excuse_s: 6}
  - {after: away.done, do: start, target: [s2]}
  - {after: away.done, do: start, target: [s3], disk: copy}
  - {after: away, delay_s: 4, do: start, target: [s1]}
pass:
  renew_p999_ms: 2000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 5
  rejoin_max_s: 5
  catchup_max_s: 30
  memory_max_mb: 1000
