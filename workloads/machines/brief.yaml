# The brief's whole story, for 13 hosts of eight cores and up to 1,333 machines for the fleet. Three servers grow to five and to seven, and all are replaced
# under load. The leader is lost, and a zone is. Then the whole fleet is off while all are replaced again, and must find the new ones.
# Run it with --style riding --sample 100 --positions quorum --spread.
name: brief
seed: 1
duration_s: 370
servers: 3
server_cores: 8
nodes: 4000
groups: {zone: [0, 1332]}
shards: 120000
replicas: 3
placement_skew: 0.2
lease_ttl_s: 10
renew_interval_s: 3         # 40,000 renewals/s
heartbeat_interval_s: 0.5   # 8,000 heartbeats/s
renew_batch: 1
state_mb: 2000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: five, at_s: 5, do: reconfigure, add: [s4, s5]}
  - {id: seven, after: five.done, delay_s: 2, do: reconfigure, add: [s6, s7]}
  - {id: move, after: seven.done, delay_s: 2, do: reconfigure, add: [s8, s9, s10], remove: [s1, s2, s3, s4, s5, s6, s7]}
  - {after: move.done, do: kill, target: [s1, s2, s3, s4, s5, s6, s7], how: power}
  - {id: crash, at_s: 200, do: kill, target: [leader], how: power}
  - {after: crash, delay_s: 10, do: start, target: [crash]}
  - {id: zone_off, at_s: 230, do: kill, target: [zone], how: power}
  - {after: zone_off, delay_s: 20, do: start, target: [zone]}
  - {id: dark, at_s: 270, do: kill, target: [nodes], how: power}
  - {id: again, at_s: 272, do: reconfigure, add: [s11, s12, s13], remove: [s8, s9, s10]}
  - {after: again.done, do: kill, target: [s8, s9, s10], how: power}
  - {id: dawn, at_s: 340, do: start, target: [nodes]}
pass:
  renew_p999_ms: 1000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 15
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
