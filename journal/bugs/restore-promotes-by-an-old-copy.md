# restore-promotes-by-an-old-copy: after a restore of Tenure, Patroni promoted a former primary

**Fixed** at version 10, by [keeping the keys shut](../disks/shut-after-a-restore.md). Found by a model that tested the fix of [etcd-lock-after-a-restore](etcd-lock-after-a-restore.md). It is in e5991674 too.

A backup named p1 as the leader. p1 died, and p2 took over. Tenure was restored at the same names, and p1 booted. After the wait p1 was the primary, and lacked 372 of 1,109 committed rows. With a backup from after the failover no row was lost.

**The cause,** read and not traced. The restored `/leader` and `/sync` name p1, and Patroni goes by those names. The wait after a restore only puts that off.

**What was done.** [The steps](../../docs/operate/patroni.md#restoring-tenure-under-patroni) stop Patroni everywhere, delete those keys, and start the last primary first.

**What Tenure could do by itself** is to drop keys at the restore. That was tried by deleting them with `etcdctl` during the wait, once in each case:

| dropped | p2 and p3 | rows lost |
|---|---|---|
| `/leader`, the members and `/sync` | are running | 0 of 1,075 |
| `/leader` and the members, which are all that have leases | are down when p1 boots | 213 of 883 |
| those and `/sync` | are down when p1 boots | 213 of 962 |

**Why only a wait will do.** In the last two runs Tenure has the backup, and hears only p1. It would have and hear just the same had there been no failover, and then p1 is the right primary. So it must either promote p1 in both cases, or wait for an operator in both, which is what the steps do.
To drop the keys anyway would help only when the others are up, and a backup would no longer open whole.

**The test.** `go run ./verify/failover patroni-restore`.
