# etcd-deletes-free-no-room: on full disks, deleting a small keyspace does not let puts resume

**Open.** Found by filling disks of 128 MiB through etcd's API, and deleting every key.

The window of events is stored, and has each value twice: in its put, and as the previous value of its delete. It lets go of an event only when it is over
64 MiB or 100,000 revisions. So deleting less than that frees little, and while puts are refused nothing pushes the old events out. On disks of 768 MiB, where
more had been written, the same deletes made room. Leases are kept alive and run out meanwhile, and reads and deletes go on.

The cure would be for a write that is refused for room to shorten the window. That changes what a log replays to, and so needs a new version of the rules.
Until then, give the disks another 200 MB.

The test is `TestOnFullDisksEtcdsLeasesLastAndEndAndDeletesMakeRoom` in `verify/e2e`, which `make known` runs.
