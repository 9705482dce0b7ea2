# The main job's load, while every server goes to the next build, back to the first, and forward again. Each build leads
# servers of the other. Then the next version is turned on, a newcomer loads a snapshot that has both formats, and the
# leader crashes and replays its log. No lease is lost. It needs `make next`.
#   bin/tenure-lab run workloads/fleet/rolling-upgrade.yaml --next bin/tenure-next
name: rolling-upgrade
seed: 1
duration_s: 120
servers: 3
server_cores: 4
nodes: 4000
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
  - {id: stop_up1, at_s: 2, do: kill, target: [s1], how: term}
  - {id: up1, after: stop_up1.done, do: start, target: [s1], build: next}
  - {id: lead_up, after: up1.done, delay_s: 2, do: transfer, target: [s1]}
  - {id: stop_up2, after: lead_up.done, delay_s: 3, do: kill, target: [s2], how: term}
  - {id: up2, after: stop_up2.done, do: start, target: [s2], build: next}
  - {id: stop_up3, after: up2.done, delay_s: 2, do: kill, target: [s3], how: term}
  - {id: up3, after: stop_up3.done, do: start, target: [s3], build: next}

  - {id: stop_back3, after: up3.done, delay_s: 2, do: kill, target: [s3], how: term}
  - {id: back3, after: stop_back3.done, do: start, target: [s3], build: first}
  - {id: lead_back, after: back3.done, delay_s: 2, do: transfer, target: [s3]}
  - {id: stop_back2, after: lead_back.done, delay_s: 3, do: kill, target: [s2], how: term}
  - {id: back2, after: stop_back2.done, do: start, target: [s2], build: first}
  - {id: stop_back1, after: back2.done, delay_s: 2, do: kill, target: [s1], how: term}
  - {id: back1, after: stop_back1.done, do: start, target: [s1], build: first}

  - {id: stop_again1, after: back1.done, delay_s: 2, do: kill, target: [s1], how: term}
  - {id: again1, after: stop_again1.done, do: start, target: [s1], build: next}
  - {id: lead_again, after: again1.done, delay_s: 2, do: transfer, target: [s1]}
  - {id: stop_again2, after: lead_again.done, delay_s: 3, do: kill, target: [s2], how: term}
  - {id: again2, after: stop_again2.done, do: start, target: [s2], build: next}
  - {id: stop_again3, after: again2.done, delay_s: 2, do: kill, target: [s3], how: term}
  - {id: again3, after: stop_again3.done, do: start, target: [s3], build: next}

  - {id: switch, after: again3.done, delay_s: 2, do: upgrade}
  - {id: swap, after: switch.done, delay_s: 3, do: reconfigure, add: [s4], remove: [follower], build: next}
  - {id: crash, after: swap.done, delay_s: 2, do: kill, target: [leader]}
  - {after: crash.done, delay_s: 1, do: start, target: [crash]}
pass:
  renew_p999_ms: 1000
  wait_max_ms: 2000
  lost_leases: 0
  unled_max_s: 12
  rejoin_max_s: 5
  catchup_max_s: 60
  memory_max_mb: 3000
