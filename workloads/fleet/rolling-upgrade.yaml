# Harrowgate's load, while every server goes to the next build, back to the first, and forward again. Then the next version
# is turned on, a newcomer loads a snapshot that has both formats, and the leader crashes and replays its log.
# No lease is lost. `make next` makes the second build, whose formats really differ (verify/next).
#   bin/tenure-lab run workloads/fleet/rolling-upgrade.yaml --next bin/tenure-next
name: rolling-upgrade
seed: 1
duration_s: 90
servers: 3
server_cores: 4
nodes: 4000
shards: 120000
replicas: 3
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
state_mb: 2000
value_bytes: [[200, 90], [1000, 10]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
key_skew: 0.99
timeline:
  - {id: stop1, at_s: 2, do: kill, target: [s1], how: term}
  - {id: up1, after: stop1.done, do: start, target: [s1], build: next}
  - {id: stop2, after: up1.done, delay_s: 2, do: kill, target: [s2], how: term}
  - {id: up2, after: stop2.done, do: start, target: [s2], build: next}
  - {id: stop3, after: up2.done, delay_s: 2, do: kill, target: [s3], how: term}
  - {id: up3, after: stop3.done, do: start, target: [s3], build: next}

  - {id: stop4, after: up3.done, delay_s: 2, do: kill, target: [s3], how: term}
  - {id: back3, after: stop4.done, do: start, target: [s3], build: first}
  - {id: stop5, after: back3.done, delay_s: 2, do: kill, target: [s2], how: term}
  - {id: back2, after: stop5.done, do: start, target: [s2], build: first}
  - {id: stop6, after: back2.done, delay_s: 2, do: kill, target: [s1], how: term}
  - {id: back1, after: stop6.done, do: start, target: [s1], build: first}

  - {id: stop7, after: back1.done, delay_s: 2, do: kill, target: [s1], how: term}
  - {id: again1, after: stop7.done, do: start, target: [s1], build: next}
  - {id: stop8, after: again1.done, delay_s: 2, do: kill, target: [s2], how: term}
  - {id: again2, after: stop8.done, do: start, target: [s2], build: next}
  - {id: stop9, after: again2.done, delay_s: 2, do: kill, target: [s3], how: term}
  - {id: again3, after: stop9.done, do: start, target: [s3], build: next}

  - {id: switch, after: again3.done, delay_s: 2, do: upgrade}
  - {id: swap, after: switch.done, delay_s: 3, do: reconfigure, add: [s4], remove: [s1], build: next}
  - {id: crash, after: swap.done, delay_s: 2, do: kill, target: [leader]}
  - {after: crash.done, delay_s: 1, do: start, target: [crash]}
pass:
  renew_p999_ms: 1500
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 5
  rejoin_max_s: 5
  catchup_max_s: 40
  memory_max_mb: 3000
