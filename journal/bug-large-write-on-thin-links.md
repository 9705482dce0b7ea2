# large-write-on-thin-links: a value that takes a second to pass between servers is never seen to be written

**Open.** It costs time, and gives no wrong answer. It was found through [a test that the race detector had slowed](bug-flaky-tests.md). In the simulator, one put of 1 MiB, retried for 10 s:

| links between servers | at the leader | at a follower |
|---|---|---|
| 4 MB/s | 0.3 s | 0.5 s |
| 2 MB/s | 2.7 s, and two elections | the same |
| 1.5 MB/s | 4.6 s, and two elections | the same |
| 1 MB/s or less | never confirmed, and up to five elections | never confirmed |

Small writes were served again within a second of the last retry.

**Cause.** Three limits take no account of size. A leader is accused once its oldest entry has waited for half a second. A relayed write is dropped if it is a second old when it arrives (`Table.tooOld`).
And a call ends after 1.5 s unless *disks* are slow, so that each retry sends the whole value again, behind the last.

**What has been tried.** Allowing the leader's oldest entry a second for each mebibyte ends the elections down to 1 MB/s, and does nothing for the other two limits. It was not kept: a sick leader with such an
entry would stay for 1.25 s, on any link. A fix needs a measure of the links, as `replica/latency` has of the disks.

**Test.** `TestALargeWriteOnThinLinksSucceedsByRetrying` in `verify/sim/hostile`.
