# etcd-deletes-free-no-room: on full disks, deleting a small keyspace does not let puts resume

**Fixed.** Found by filling disks of 128 MiB through etcd's API, and deleting every key.

The window of events is stored, and has each value twice: in its put, and as the previous value of its delete. It lets go of an event only when it is over
64 MiB or 100,000 revisions. So deleting less than that frees little, and while puts are refused nothing pushes the old events out. On disks of 768 MiB, where
more had been written, the same deletes made room. Leases are kept alive and run out meanwhile, and reads and deletes go on.

**The fix.** From version 9, a write that meets full disks shortens the window to 1 MiB. To empty it would cancel every watcher that is one revision behind.

**The tests** are `TestOnFullDisksEtcdsLeasesLastAndEndAndDeletesMakeRoom` in `verify/e2e`, and `TestOnFullDisksTheWindowLetsGoOfDeletedValues` in `internal/core/keyspace`.

**The cost.** On full disks, a watcher that is over 1 MiB behind is told "compacted".
