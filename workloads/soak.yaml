# A long run, in which memory, disk, goroutines and waits must not creep. Each round has a reshape and then three faults, while
# routers watch and visitors come and go. s1 is a voter throughout and is never killed, so that whatever piles up has time to.
#
# Drawn by: tenure-lab soak --seed 1 --for 1h0m0s --round 5m0s --share 1
# Run it with --sample 100, and see "A long run" in docs/evidence/lab.md.
name: soak
seed: 1
duration_s: 3600
servers: 3
server_cores: 4
nodes: 4000
groups: {a: [0, 39], b: [40, 400]}
shards: 120000
replicas: 3
lease_ttl_s: 10
renew_interval_s: 3
heartbeat_interval_s: 0.5
renew_batch: 1
state_mb: 2000
value_bytes: [[256, 1]]
writes_per_s: 20000
reads_per_s: 2000
handovers_per_s: 20
stale_per_s: 10
visitors_per_s: 5
key_skew: 0.99
routers: [{count: 1000, share: 0.01}, {count: 10, share: 1}]
pass: {crept: 0, renew_p999_ms: 1500, wait_max_ms: 2000, lost_leases: 0, unled_max_s: 15, rejoin_max_s: 5, catchup_max_s: 95, memory_max_mb: 3000}
timeline:
  - {id: e1, at_s: 15.00, do: reconfigure, add: [s4]}
  - {id: e2, after: e1.done, delay_s: 1.00, do: reconfigure, add: [], remove: [s2]}
  - {id: e3, after: e2.done, delay_s: 0.00, do: kill, target: [s2], how: term}
  - {id: e4, at_s: 135.00, do: kill, target: [s3], how: term}
  - {id: e5, after: e4, delay_s: 2.55, do: start, target: [e4]}
  - {id: e6, at_s: 180.00, do: kill, target: [a], how: crash}
  - {id: e7, after: e6, delay_s: 16.43, do: start, target: [e6]}
  - {id: e8, at_s: 255.00, do: cut, target: [leader], from: [servers], one_way: true, for_s: 2.28}
  - {id: e9, at_s: 315.00, do: reconfigure, add: [s2, s5], remove: [s3, s4]}
  - {id: e10, after: e9.done, delay_s: 0.00, do: kill, target: [s3, s4], how: term}
  - {id: e11, at_s: 435.00, do: kill, target: [s2], how: crash}
  - {id: e12, after: e11, delay_s: 4.60, do: start, target: [e11]}
  - {id: e13, at_s: 480.00, do: kill, target: [a], how: power}
  - {id: e14, after: e13, delay_s: 12.89, do: start, target: [e13]}
  - {id: e15, at_s: 555.00, do: cut, target: [leader], from: [servers], one_way: false, for_s: 0.48}
  - {id: e16, at_s: 615.00, do: reconfigure, add: [s3], remove: [s2]}
  - {id: e17, after: e16.done, delay_s: 0.00, do: kill, target: [s2], how: term}
  - {id: e18, at_s: 735.00, do: kill, target: [s3], how: term}
  - {id: e19, after: e18, delay_s: 2.52, do: start, target: [e18]}
  - {id: e20, at_s: 780.00, do: kill, target: [a], how: crash}
  - {id: e21, after: e20, delay_s: 13.57, do: start, target: [e20]}
  - {id: e22, at_s: 855.00, do: pause, target: [leader], for_s: 3.49}
  - {id: e23, at_s: 915.00, do: reconfigure, add: [s2, s4], remove: [s5, s3]}
  - {id: e24, after: e23.done, delay_s: 0.00, do: kill, target: [s5, s3], how: term}
  - {id: e25, at_s: 1035.00, do: kill, target: [s4], how: power}
  - {id: e26, after: e25, delay_s: 4.02, do: start, target: [e25]}
  - {id: e27, at_s: 1080.00, do: kill, target: [a], how: term}
  - {id: e28, after: e27, delay_s: 15.67, do: start, target: [e27]}
  - {id: e29, at_s: 1155.00, do: cut, target: [leader], from: [servers], one_way: true, for_s: 1.58}
  - {id: e30, at_s: 1215.00, do: reconfigure, add: [s3, s5], remove: [s2, s4]}
  - {id: e31, after: e30.done, delay_s: 0.00, do: kill, target: [s2, s4], how: term}
  - {id: e32, at_s: 1335.00, do: kill, target: [s3], how: term}
  - {id: e33, after: e32, delay_s: 1.02, do: start, target: [e32]}
  - {id: e34, at_s: 1380.00, do: kill, target: [a], how: crash}
  - {id: e35, after: e34, delay_s: 19.01, do: start, target: [e34]}
  - {id: e36, at_s: 1455.00, do: cut, target: [leader], from: [follower], one_way: false, for_s: 0.40}
  - {id: e37, at_s: 1515.00, do: reconfigure, add: [s2]}
  - {id: e38, after: e37.done, delay_s: 1.00, do: reconfigure, add: [], remove: [s3]}
  - {id: e39, after: e38.done, delay_s: 0.00, do: kill, target: [s3], how: term}
  - {id: e40, at_s: 1635.00, do: kill, target: [s5], how: crash}
  - {id: e41, after: e40, delay_s: 3.97, do: start, target: [e40]}
  - {id: e42, at_s: 1680.00, do: cut, target: [a], from: [servers], for_s: 14.50}
  - {id: e43, at_s: 1755.00, do: cut, target: [leader], from: [rest], one_way: false, for_s: 1.17}
  - {id: e44, at_s: 1815.00, do: reconfigure, add: [s3, s4], remove: [s5, s2]}
  - {id: e45, after: e44.done, delay_s: 0.00, do: kill, target: [s5, s2], how: term}
  - {id: e46, at_s: 1935.00, do: kill, target: [s3], how: crash}
  - {id: e47, after: e46, delay_s: 4.16, do: start, target: [e46]}
  - {id: e48, at_s: 1980.00, do: kill, target: [a], how: crash}
  - {id: e49, after: e48, delay_s: 5.45, do: start, target: [e48]}
  - {id: e50, at_s: 2055.00, do: cut, target: [leader], from: [nodes], one_way: false, for_s: 2.64}
  - {id: e51, at_s: 2115.00, do: reconfigure, add: [s2, s5], remove: [s3, s4]}
  - {id: e52, after: e51.done, delay_s: 0.00, do: kill, target: [s3, s4], how: term}
  - {id: e53, at_s: 2235.00, do: kill, target: [s2], how: term}
  - {id: e54, after: e53, delay_s: 1.60, do: start, target: [e53]}
  - {id: e55, at_s: 2280.00, do: kill, target: [b], how: crash}
  - {id: e56, after: e55, delay_s: 4.62, do: start, target: [e55]}
  - {id: e57, at_s: 2355.00, do: cut, target: [leader], from: [follower], one_way: false, for_s: 3.45}
  - {id: e58, at_s: 2415.00, do: reconfigure, add: [s3]}
  - {id: e59, after: e58.done, delay_s: 1.00, do: reconfigure, add: [], remove: [s2]}
  - {id: e60, after: e59.done, delay_s: 0.00, do: kill, target: [s2], how: term}
  - {id: e61, at_s: 2535.00, do: kill, target: [s5], how: term}
  - {id: e62, after: e61, delay_s: 4.16, do: start, target: [e61]}
  - {id: e63, at_s: 2580.00, do: kill, target: [b], how: power}
  - {id: e64, after: e63, delay_s: 11.88, do: start, target: [e63]}
  - {id: e65, at_s: 2655.00, do: pause, target: [leader], for_s: 1.13}
  - {id: e66, at_s: 2715.00, do: reconfigure, add: [s2, s4]}
  - {id: e67, after: e66.done, delay_s: 1.00, do: reconfigure, add: [], remove: [s5, s3]}
  - {id: e68, after: e67.done, delay_s: 0.00, do: kill, target: [s5, s3], how: term}
  - {id: e69, at_s: 2835.00, do: kill, target: [s4], how: power}
  - {id: e70, after: e69, delay_s: 0.86, do: start, target: [e69]}
  - {id: e71, at_s: 2880.00, do: pause, target: [b], for_s: 7.64}
  - {id: e72, at_s: 2955.00, do: cut, target: [leader], from: [rest], one_way: false, for_s: 2.27}
  - {id: e73, at_s: 3015.00, do: reconfigure, add: [s3], remove: [s2]}
  - {id: e74, after: e73.done, delay_s: 0.00, do: kill, target: [s2], how: term}
  - {id: e75, at_s: 3135.00, do: kill, target: [s3], how: power}
  - {id: e76, after: e75, delay_s: 4.03, do: start, target: [e75]}
  - {id: e77, at_s: 3180.00, do: kill, target: [b], how: crash}
  - {id: e78, after: e77, delay_s: 14.36, do: start, target: [e77]}
  - {id: e79, at_s: 3255.00, do: pause, target: [leader], for_s: 4.10}
  - {id: e80, at_s: 3315.00, do: reconfigure, add: [s2, s5], remove: [s4, s3]}
  - {id: e81, after: e80.done, delay_s: 0.00, do: kill, target: [s4, s3], how: term}
  - {id: e82, at_s: 3435.00, do: kill, target: [s5], how: term}
  - {id: e83, after: e82, delay_s: 2.95, do: start, target: [e82]}
  - {id: e84, at_s: 3480.00, do: kill, target: [b], how: crash}
  - {id: e85, after: e84, delay_s: 16.75, do: start, target: [e84]}
  - {id: e86, at_s: 3555.00, do: pause, target: [leader], for_s: 3.37}
