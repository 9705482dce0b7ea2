# unmounted-volume-is-blank: a PostgreSQL whose volume was not mounted answered as an empty replica

**Open for a volume that is not in `/etc/fstab`.** `TestDataOnAVolumeThatAScriptHasYetToMountIsNotBlank` in `internal/database/postgres` is expected to fail.

**Fixed for volumes that can be seen.** It was found by reading.

**How it showed.** Two late mounts could have elected a laggard. A model tester then showed that with volumes which a script mounts, and 20 of 20 confirmed rows were missing.

**The cause.** A missing directory passed for a lost disk.

**The fix.** It does so only if its parent is there and is the user's own, and every mount point of `/etc/fstab` above it is mounted. Otherwise the replica is down, and is not rebuilt. A marker beside the data would be hidden with the volume, and the driver has no place off it. So a volume that a script mounts, over a directory of the same user, still passes for a lost disk. It is reported as a restart, so all members must then answer.

**The cost.** The parent of a new data directory must exist.

**The test.** `TestDataOnAVolumeThatIsNotMountedIsNotBlank`.
