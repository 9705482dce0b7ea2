# restore-promotes-by-an-old-copy: after a restore of Tenure, Patroni promoted a former primary

**Open.** The manual now has steps that avoid it, but nothing enforces them. Found by a model that tested the fix of [etcd-lock-after-a-restore](bug-etcd-lock-after-a-restore.md). It is in e5991674 too.

A backup named p1 as the leader. p1 died, and p2 took over. Tenure was restored at the same names, and p1 booted. After the wait p1 was the primary, and lacked 372 of 1,109 committed rows. With a backup from after the failover no row was lost.

**The cause,** read and not traced. The restored `/leader` and `/sync` name p1, and Patroni goes by those names. The wait after a restore only puts that off.

**What was done.** [The steps](../docs/operate/patroni.md#restoring-tenure-under-patroni) stop Patroni everywhere, delete those keys, and start the last primary first.
Tenure cannot do that itself, since only the databases know who led last. To drop the keys on leases would leave `/sync`, which has none, and was not tried.

**The test.** There is none in the project yet. It needs a story in `verify/failover`.
