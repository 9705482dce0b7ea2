# An hour under faults

The workload was `tenure-lab soak --for 1h --share 0.15`, run once at 41cb1156 with `--sample 100`: 600 nodes, 18,000 shards, 152 routers and 3,000 writes a second.
It had six cores of a busy machine, and its data was in memory. The full size needs 32 quiet cores for the hour, and has not been run.

The verdict was a pass. No lease was lost in 25 changes of leader, the longest wait was 1.28 s, and no shard was unled for over 10.4 s, with a ttl of 10 s.

| median, by quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| memory of s1, MB | 586 | 621 | 635 | 662 |
| disk of s1, MB | 944 | 954 | 960 | 962 |
| goroutines of all servers | 1,464 | 1,380 | 1,383 | 1,462 |
| p99 of renewals, ms | 10.0 | 11.9 | 20.0 | 13.0 |
| p99 of writes, ms | 15.4 | 20.0 | 28.3 | 20.0 |

Memory was within the judge's limit, but not flat: it rose in every quarter. 18,002 visitors came and went, and the names of their shards are remembered. Whether that explains the rise was not measured. Open files were not counted.
