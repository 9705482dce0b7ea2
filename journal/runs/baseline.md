# The baseline

The baseline is `cd13f83`, the version from which tuning began. It was measured against `adaf14d` on a quiet 32-core
AMD EPYC VM: `main-job.yaml`, three runs each, in turn, with fresh seeds, each commit under its own lab. All six passed,
and none lost a lease.

| each run | `cd13f83` | `adaf14d` |
|---|---|---|
| seed | 32505, 32595, 13506 | 6164, 31623, 18364 |
| median renewal wait, ms | 20.9, 28.8, 18.6 | 4.4, 4.7, 4.2 |
| p99.9, ms | 252, 412, 246 | 116, 67, 82 |
| longest wait, ms | 826, 955, 763 | 251, 248, 225 |
| longest renewal wait at the leader's loss, ms | 801, 887, 763 | 144, 192, 161 |
| replacing a server, s | 17.5, 11.6, 12.3 | 8.6, 8.3, 8.2 |
| peak memory, MB | 1,235, 1,213, 1,175 | 849, 834, 821 |
| cores, all servers | 5.43, 5.18, 5.33 | 4.48, 4.54, 4.39 |
| loading 2 GB, s | 86, 72, 69 | 52, 60, 49 |
| first grant, s | 5.0, 1.7, 1.8 | 3.2, 2.6, 2.4 |

The first grant is the one figure that got worse. Both also changed leader for no reason while the cluster was being
loaded, each in its first run: the baseline reached term 8, and `adaf14d` term 3. The baseline's second run waited for the
host's CPUs more than the others did, which may be why it is the worst.

[docs/evidence/performance-earlier.md](one-machine-earlier.md) has the comparison with etcd.
