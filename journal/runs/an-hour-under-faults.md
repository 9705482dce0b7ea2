# An hour under faults

## At 15% of the size

The workload was `tenure-lab soak --for 1h --share 0.15`, run once at 41cb1156 with `--sample 100`: 600 nodes, 18,000 shards, 152 routers and 3,000 writes a second.
It had six cores of a busy machine, and its data was in memory.

The verdict was a pass. No lease was lost in 25 changes of leader, the longest wait was 1.28 s, and no shard was unled for over 10.4 s, with a ttl of 10 s.

| median, by quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| memory of s1, MB | 586 | 621 | 635 | 662 |
| disk of s1, MB | 944 | 954 | 960 | 962 |
| goroutines of all servers | 1,464 | 1,380 | 1,383 | 1,462 |
| p99 of renewals, ms | 10.0 | 11.9 | 20.0 | 13.0 |
| p99 of writes, ms | 15.4 | 20.0 | 28.3 | 20.0 |

Memory was within the judge's limit, but not flat: it rose in every quarter. 18,002 visitors came and went, and the names of their shards are remembered. Whether that explains the rise was not measured. Open files were not counted.

## At full size

`workloads/soak.yaml --style riding --sample 100 --positions quorum` was run once, at 404742ec: 4,000 nodes, 120,000 shards, 2 GB, 1,010 routers and 20,000 writes a second.
Servers and fleet shared ten Xeon cores of a machine whose other cores were busy, and the data was in memory.

The verdict was a pass, with 176 of 107 million requests late. No lease or confirmed write was lost in 21 changes of leader. The longest wait was 1.57 s, and no shard was unled for over 11.4 s, with a ttl of 10 s.
That leaves out 1,999 shards which rightly waited while two of their three replicas were down. The servers used 2.25 cores in all.

| median, by quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| memory of s1, MB | 764 | 794 | 852 | 863 |
| disk of s1, MB | 3,748 | 3,849 | 3,907 | 3,910 |
| goroutines of all servers | 6,021 | 5,944 | 5,534 | 5,203 |
| p99 of renewals, ms | 6.0 | 3.7 | 4.2 | 4.0 |
| p99 of writes, ms | 15.4 | 10.9 | 13.0 | 13.0 |

Memory again rose in every quarter, by 8.8% from the second to the last, where the judge allows 10. The last step was the smallest. We took no profile, so we cannot say whether it would level off. Open files were not counted.
