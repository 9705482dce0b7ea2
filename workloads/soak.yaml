# A long run, in which nothing may creep: see the memory, disks, goroutines and waits in report.html. Each round has a reshape and then
# three faults, while visitors come and go. s1 is a voter throughout and is never killed, so that whatever piles up has time to.
#
# Drawn by: tenure-lab soak --seed 1 --for 2h0m0s --round 5m0s --share 1
# Run it with --sample 100, which thins the record as it is written.
name: soak
seed: 1
duration_s: 7200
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
pass: {renew_p999_ms: 1500, wait_max_ms: 2000, lost_leases: 0, unled_max_s: 15, rejoin_max_s: 5, catchup_max_s: 95, memory_max_mb: 3000}
timeline:
  - {id: e1, at_s: 15.00, do: reconfigure, add: [s5, s4], remove: []}
  - {id: e2, at_s: 135.00, do: kill, target: [s3], how: term}
  - {id: e3, after: e2, delay_s: 3.06, do: start, target: [e2]}
  - {id: e4, at_s: 180.00, do: pause, target: [a], for_s: 7.00}
  - {id: e5, at_s: 255.00, do: cut, target: [leader], from: [servers], one_way: true, for_s: 3.60}
  - {id: e6, at_s: 315.00, do: reconfigure, add: [s7], remove: [s3, s2, s5]}
  - {id: e7, after: e6.done, delay_s: 0.00, do: kill, target: [s3, s2, s5], how: term}
  - {id: e8, at_s: 435.00, do: kill, target: [s4], how: term}
  - {id: e9, after: e8, delay_s: 4.66, do: start, target: [e8]}
  - {id: e10, at_s: 480.00, do: kill, target: [a], how: crash}
  - {id: e11, after: e10, delay_s: 3.38, do: start, target: [e10]}
  - {id: e12, at_s: 555.00, do: cut, target: [leader], from: [rest], one_way: false, for_s: 1.49}
  - {id: e13, at_s: 615.00, do: reconfigure, add: [s5, s6], remove: [s7, s4]}
  - {id: e14, after: e13.done, delay_s: 0.00, do: kill, target: [s7, s4], how: term}
  - {id: e15, at_s: 735.00, do: kill, target: [s5], how: power}
  - {id: e16, after: e15, delay_s: 3.80, do: start, target: [e15]}
  - {id: e17, at_s: 780.00, do: kill, target: [a], how: power}
  - {id: e18, after: e17, delay_s: 12.21, do: start, target: [e17]}
  - {id: e19, at_s: 855.00, do: cut, target: [leader], from: [follower], one_way: false, for_s: 3.22}
  - {id: e20, at_s: 915.00, do: reconfigure, add: [s7, s2], remove: []}
  - {id: e21, at_s: 1035.00, do: kill, target: [s7], how: term}
  - {id: e22, after: e21, delay_s: 3.63, do: start, target: [e21]}
  - {id: e23, at_s: 1080.00, do: kill, target: [a], how: power}
  - {id: e24, after: e23, delay_s: 18.22, do: start, target: [e23]}
  - {id: e25, at_s: 1155.00, do: pause, target: [leader], for_s: 2.03}
  - {id: e26, at_s: 1215.00, do: reconfigure, add: [s4], remove: [s5, s7, s6]}
  - {id: e27, after: e26.done, delay_s: 0.00, do: kill, target: [s5, s7, s6], how: term}
  - {id: e28, at_s: 1335.00, do: kill, target: [s4], how: power}
  - {id: e29, after: e28, delay_s: 2.21, do: start, target: [e28]}
  - {id: e30, at_s: 1380.00, do: kill, target: [a], how: term}
  - {id: e31, after: e30, delay_s: 6.02, do: start, target: [e30]}
  - {id: e32, at_s: 1455.00, do: pause, target: [leader], for_s: 1.10}
  - {id: e33, at_s: 1515.00, do: reconfigure, add: [s5, s7], remove: []}
  - {id: e34, at_s: 1635.00, do: kill, target: [s2], how: term}
  - {id: e35, after: e34, delay_s: 4.14, do: start, target: [e34]}
  - {id: e36, at_s: 1680.00, do: cut, target: [a], from: [servers], for_s: 7.72}
  - {id: e37, at_s: 1755.00, do: cut, target: [leader], from: [servers], one_way: false, for_s: 1.11}
  - {id: e38, at_s: 1815.00, do: reconfigure, add: [s3], remove: [s2, s4, s5]}
  - {id: e39, after: e38.done, delay_s: 0.00, do: kill, target: [s2, s4, s5], how: term}
  - {id: e40, at_s: 1935.00, do: kill, target: [s3], how: term}
  - {id: e41, after: e40, delay_s: 2.76, do: start, target: [e40]}
  - {id: e42, at_s: 1980.00, do: kill, target: [b], how: crash}
  - {id: e43, after: e42, delay_s: 5.44, do: start, target: [e42]}
  - {id: e44, at_s: 2055.00, do: cut, target: [leader], from: [follower], one_way: false, for_s: 3.04}
  - {id: e45, at_s: 2115.00, do: reconfigure, add: [s2, s5], remove: [s7, s3]}
  - {id: e46, after: e45.done, delay_s: 0.00, do: kill, target: [s7, s3], how: term}
  - {id: e47, at_s: 2235.00, do: kill, target: [s2], how: term}
  - {id: e48, after: e47, delay_s: 4.95, do: start, target: [e47]}
  - {id: e49, at_s: 2280.00, do: kill, target: [b], how: term}
  - {id: e50, after: e49, delay_s: 17.93, do: start, target: [e49]}
  - {id: e51, at_s: 2355.00, do: pause, target: [leader], for_s: 1.68}
  - {id: e52, at_s: 2415.00, do: reconfigure, add: [s3, s7], remove: [s2, s5]}
  - {id: e53, after: e52.done, delay_s: 0.00, do: kill, target: [s2, s5], how: term}
  - {id: e54, at_s: 2535.00, do: kill, target: [s7], how: term}
  - {id: e55, after: e54, delay_s: 2.95, do: start, target: [e54]}
  - {id: e56, at_s: 2580.00, do: kill, target: [b], how: crash}
  - {id: e57, after: e56, delay_s: 16.75, do: start, target: [e56]}
  - {id: e58, at_s: 2655.00, do: pause, target: [leader], for_s: 3.37}
  - {id: e59, at_s: 2715.00, do: reconfigure, add: [s4, s5], remove: [s3, s7]}
  - {id: e60, after: e59.done, delay_s: 0.00, do: kill, target: [s3, s7], how: term}
  - {id: e61, at_s: 2835.00, do: kill, target: [s5], how: crash}
  - {id: e62, after: e61, delay_s: 4.70, do: start, target: [e61]}
  - {id: e63, at_s: 2880.00, do: kill, target: [a], how: power}
  - {id: e64, after: e63, delay_s: 4.06, do: start, target: [e63]}
  - {id: e65, at_s: 2955.00, do: cut, target: [leader], from: [nodes], one_way: false, for_s: 4.25}
  - {id: e66, at_s: 3015.00, do: reconfigure, add: [s2, s3], remove: []}
  - {id: e67, at_s: 3135.00, do: kill, target: [s2], how: power}
  - {id: e68, after: e67, delay_s: 0.50, do: start, target: [e67]}
  - {id: e69, at_s: 3180.00, do: kill, target: [b], how: power}
  - {id: e70, after: e69, delay_s: 6.91, do: start, target: [e69]}
  - {id: e71, at_s: 3255.00, do: cut, target: [leader], from: [servers], one_way: false, for_s: 4.86}
  - {id: e72, at_s: 3315.00, do: reconfigure, add: [s7, s6], remove: [s4, s2]}
  - {id: e73, after: e72.done, delay_s: 0.00, do: kill, target: [s4, s2], how: term}
  - {id: e74, at_s: 3435.00, do: kill, target: [s6], how: power}
  - {id: e75, after: e74, delay_s: 1.24, do: start, target: [e74]}
  - {id: e76, at_s: 3480.00, do: kill, target: [a], how: crash}
  - {id: e77, after: e76, delay_s: 5.89, do: start, target: [e76]}
  - {id: e78, at_s: 3555.00, do: pause, target: [leader], for_s: 1.87}
  - {id: e79, at_s: 3615.00, do: reconfigure, add: [s2, s4], remove: [s6, s5, s3, s7]}
  - {id: e80, after: e79.done, delay_s: 0.00, do: kill, target: [s6, s5, s3, s7], how: term}
  - {id: e81, at_s: 3735.00, do: kill, target: [s4], how: power}
  - {id: e82, after: e81, delay_s: 4.11, do: start, target: [e81]}
  - {id: e83, at_s: 3780.00, do: kill, target: [b], how: term}
  - {id: e84, after: e83, delay_s: 10.95, do: start, target: [e83]}
  - {id: e85, at_s: 3855.00, do: pause, target: [leader], for_s: 4.41}
  - {id: e86, at_s: 3915.00, do: reconfigure, add: [s5], remove: [s2]}
  - {id: e87, after: e86.done, delay_s: 0.00, do: kill, target: [s2], how: term}
  - {id: e88, at_s: 4035.00, do: kill, target: [s4], how: term}
  - {id: e89, after: e88, delay_s: 1.54, do: start, target: [e88]}
  - {id: e90, at_s: 4080.00, do: kill, target: [a], how: crash}
  - {id: e91, after: e90, delay_s: 10.62, do: start, target: [e90]}
  - {id: e92, at_s: 4155.00, do: cut, target: [leader], from: [nodes], one_way: false, for_s: 2.39}
  - {id: e93, at_s: 4215.00, do: reconfigure, add: [s3, s7], remove: [s4, s5]}
  - {id: e94, after: e93.done, delay_s: 0.00, do: kill, target: [s4, s5], how: term}
  - {id: e95, at_s: 4335.00, do: kill, target: [s3], how: crash}
  - {id: e96, after: e95, delay_s: 4.22, do: start, target: [e95]}
  - {id: e97, at_s: 4380.00, do: kill, target: [b], how: power}
  - {id: e98, after: e97, delay_s: 7.09, do: start, target: [e97]}
  - {id: e99, at_s: 4455.00, do: cut, target: [leader], from: [rest], one_way: true, for_s: 2.82}
  - {id: e100, at_s: 4515.00, do: reconfigure, add: [s4, s2], remove: []}
  - {id: e101, at_s: 4635.00, do: kill, target: [s2], how: term}
  - {id: e102, after: e101, delay_s: 3.21, do: start, target: [e101]}
  - {id: e103, at_s: 4680.00, do: kill, target: [a], how: power}
  - {id: e104, after: e103, delay_s: 10.41, do: start, target: [e103]}
  - {id: e105, at_s: 4755.00, do: pause, target: [leader], for_s: 2.16}
  - {id: e106, at_s: 4815.00, do: reconfigure, add: [s6], remove: [s7, s3, s4]}
  - {id: e107, after: e106.done, delay_s: 0.00, do: kill, target: [s7, s3, s4], how: term}
  - {id: e108, at_s: 4935.00, do: kill, target: [s6], how: term}
  - {id: e109, after: e108, delay_s: 3.18, do: start, target: [e108]}
  - {id: e110, at_s: 4980.00, do: cut, target: [b], from: [servers], for_s: 10.60}
  - {id: e111, at_s: 5055.00, do: cut, target: [leader], from: [servers], one_way: true, for_s: 4.01}
  - {id: e112, at_s: 5115.00, do: reconfigure, add: [s7, s3], remove: []}
  - {id: e113, at_s: 5235.00, do: kill, target: [s7], how: term}
  - {id: e114, after: e113, delay_s: 1.17, do: start, target: [e113]}
  - {id: e115, at_s: 5280.00, do: kill, target: [b], how: power}
  - {id: e116, after: e115, delay_s: 3.93, do: start, target: [e115]}
  - {id: e117, at_s: 5355.00, do: pause, target: [leader], for_s: 2.12}
  - {id: e118, at_s: 5415.00, do: reconfigure, add: [s5, s4], remove: [s3, s6, s2, s7]}
  - {id: e119, after: e118.done, delay_s: 0.00, do: kill, target: [s3, s6, s2, s7], how: term}
  - {id: e120, at_s: 5535.00, do: kill, target: [s5], how: crash}
  - {id: e121, after: e120, delay_s: 3.05, do: start, target: [e120]}
  - {id: e122, at_s: 5580.00, do: pause, target: [b], for_s: 15.26}
  - {id: e123, at_s: 5655.00, do: cut, target: [leader], from: [servers], one_way: true, for_s: 4.49}
  - {id: e124, at_s: 5715.00, do: reconfigure, add: [s2, s3], remove: []}
  - {id: e125, at_s: 5835.00, do: kill, target: [s5], how: power}
  - {id: e126, after: e125, delay_s: 1.94, do: start, target: [e125]}
  - {id: e127, at_s: 5880.00, do: pause, target: [b], for_s: 9.48}
  - {id: e128, at_s: 5955.00, do: pause, target: [leader], for_s: 2.17}
  - {id: e129, at_s: 6015.00, do: reconfigure, add: [s6, s7], remove: [s5, s2]}
  - {id: e130, after: e129.done, delay_s: 0.00, do: kill, target: [s5, s2], how: term}
  - {id: e131, at_s: 6135.00, do: kill, target: [s3], how: power}
  - {id: e132, after: e131, delay_s: 0.60, do: start, target: [e131]}
  - {id: e133, at_s: 6180.00, do: pause, target: [a], for_s: 8.44}
  - {id: e134, at_s: 6255.00, do: cut, target: [leader], from: [rest], one_way: false, for_s: 2.29}
  - {id: e135, at_s: 6315.00, do: reconfigure, add: [s2, s5], remove: [s3, s4, s6, s7]}
  - {id: e136, after: e135.done, delay_s: 0.00, do: kill, target: [s3, s4, s6, s7], how: term}
  - {id: e137, at_s: 6435.00, do: kill, target: [s5], how: power}
  - {id: e138, after: e137, delay_s: 2.15, do: start, target: [e137]}
  - {id: e139, at_s: 6480.00, do: kill, target: [a], how: power}
  - {id: e140, after: e139, delay_s: 3.80, do: start, target: [e139]}
  - {id: e141, at_s: 6555.00, do: pause, target: [leader], for_s: 1.41}
  - {id: e142, at_s: 6615.00, do: reconfigure, add: [s7, s6], remove: [s5, s2]}
  - {id: e143, after: e142.done, delay_s: 0.00, do: kill, target: [s5, s2], how: term}
  - {id: e144, at_s: 6735.00, do: kill, target: [s7], how: power}
  - {id: e145, after: e144, delay_s: 0.49, do: start, target: [e144]}
  - {id: e146, at_s: 6780.00, do: cut, target: [a], from: [servers], for_s: 16.21}
  - {id: e147, at_s: 6855.00, do: pause, target: [leader], for_s: 0.59}
  - {id: e148, at_s: 6915.00, do: reconfigure, add: [s2, s4], remove: []}
  - {id: e149, at_s: 7035.00, do: kill, target: [s2], how: power}
  - {id: e150, after: e149, delay_s: 4.74, do: start, target: [e149]}
  - {id: e151, at_s: 7080.00, do: cut, target: [b], from: [servers], for_s: 13.33}
  - {id: e152, at_s: 7155.00, do: pause, target: [leader], for_s: 3.01}
