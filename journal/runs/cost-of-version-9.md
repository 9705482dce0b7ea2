# What the fixes of version 9 cost

We ran `e5991674` and `1ab10195` in turn, three times each, on 32 quiet cores of an AMD EPYC. The latter has the first fixes of version 9, and not the floors, the heirs or the leader's check of each certificate.

| | `e5991674` | `1ab10195` |
|---|---|---|
| `main-job.yaml`, longest wait in ms | 198, 209, 172 | 182, 199, 196 |
| `fast-failover.yaml`, riding, longest time unled in s | 1.197, 1.219, 1.536 | 1.380, 1.402, 1.355 |
| CPU of both workloads, the lab's included, in s | 5,376, 5,121, 4,930 | 5,063, 5,059, 4,978 |

No run lost a lease. All passed but the third `fast-failover` of `e5991674`, whose limit is 1.5 s.
The median failover is 0.16 s longer. We take that for the price of [a new leader's counting each lease afresh](../bugs/resumed-server-forgets-renewals.md), but did not time that change alone.

## With the floors, the heirs and the check of certificates

The same comparison, with `6091f358`:

| | `e5991674` | `6091f358` |
|---|---|---|
| `main-job.yaml`, longest wait in ms | 474, 182, 180 | 213, 174, 167 |
| `fast-failover.yaml`, riding, longest time unled in s | 1.678, 1.749, 1.197 | 1.415, 1.366, 1.409 |
| CPU of both workloads, the lab's included, in s | 5,887, 4,944, 5,050 | 5,145, 5,141, 4,874 |

No run lost a lease. `e5991674` missed the limit of `fast-failover` twice, each time as the leader's zone was lost. In its first round the machine's cores waited 422 s for their host, against under 10 s in the others, so that round says little.

## With the doubts

`fast-failover.yaml` alone, riding, with `671975ec`:

| | `e5991674` | `671975ec` |
|---|---|---|
| longest time unled in s | 1.579, 1.199, 1.705 | 1.442, 1.371, 1.381 |
| longest wait in ms | 662, 283, 189 | 462, 158, 172 |

No run lost a lease. `e5991674` passed once, and `671975ec` twice: its first run missed the limit on renewals, with a p99.9 of 173 ms. In that run, and in the first two of `e5991674`, the cores waited over 700 s for their host, so the times show no gain.

Both workloads, with `4cab3d79`:

| | `e5991674` | `4cab3d79` |
|---|---|---|
| `main-job.yaml`, longest wait in ms | 216, 179, 190 | 231, 193, void |
| `fast-failover.yaml`, riding, longest time unled in s | 1.198, 1.187, 1.774 | 1.385, 1.374, 1.401 |
| CPU of both workloads, the lab's included, in s | 5,772, 4,892, 5,120 | 5,146, 4,948, 5,400 |

No run lost a lease. The third `fast-failover` of `e5991674` failed. In the void run renewals took up to 5.8 s. A run is void when the lab itself has not kept up, but only the verdict was kept, so we do not know why, and have not ruled out the servers.
