# large-write-on-thin-links: a value that takes a second to pass between servers is never seen to be written

**Partly fixed.** It costs time, and gives no wrong answer. It was found through [a test that the race detector had slowed](flaky-tests.md). In the simulator, one put of 1 MiB, retried for 10 s:

| links between servers | at the leader | at a follower |
|---|---|---|
| 4 MB/s | 0.3 s | 0.5 s |
| 2 MB/s | 2.7 s, and two elections | the same |
| 1.5 MB/s | 4.6 s, and two elections | the same |
| 1 MB/s or less | never confirmed, and up to five elections | never confirmed |

Small writes were served again within a second of the last retry.

**Cause.** Three limits took no account of size. A leader is accused once its oldest entry has waited for half a second. A relayed write is dropped if it is a second old when it arrives (`Table.tooOld`).
And a call ends after 1.5 s unless *disks* are slow, so that each retry sends the whole value again, behind the last.

**Fix.** All three now allow a second a mebibyte for what is over 256 KiB (`timing.Carriage`). A leader takes that off its oldest entry's wait, and off the age of a relayed put. At its relay such a put
goes on for twice that much longer, so that a retry takes its place and sends nothing again. Nothing changes for smaller entries.

| links between servers | at the leader | at a follower |
|---|---|---|
| 2 MB/s | 0.53 s | 1.05 s |
| 1.5 MB/s | 0.7 s | 1.4 s |
| 1 MB/s | 1.05 s | 2.1 s, by a retry |
| 0.7 MB/s | never confirmed, and four elections | 7 s, and two elections |
| 0.5 MB/s | never confirmed, and five elections | never confirmed |

The first three rows have no election, and are the time that the bytes need. This was not measured on real sockets.

**Cost.** A leader that loses only its entries stays for 1.27 s, and not 0.52, if the oldest is a mebibyte. Behind it two [sick leaders in a row](sick-leaders-in-a-row.md) take 1.78 s in all, and three 2.29 s, which was 1.54.
The leader's allowance had once been tried alone, and dropped for that. It is kept now because thin links need no fault to depose one leader after another.

**What is left.** The rate is assumed, and not measured, so thinner links fail as before. A cure needs followers to say how much of an envelope has arrived, which would also remove the cost.
Writes through etcd's API get only the leader's allowance.

**Tests.** `TestALargeWriteOnThinLinksSucceedsByRetrying` and `TestALargeWriteKeepsNoSickLeaderBeyondThePromise` in `verify/sim/hostile`. `TestALargeWriteOnVeryThinLinksSucceedsByRetrying` is expected to fail.
