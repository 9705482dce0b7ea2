# pg-unstamped-copy: a copy that had the last stamp passed for the data

**Partly fixed.** Such a copy is told by the traces of putting it back. One that is put back with no trace still passes.

**How it showed.** `tenure-postgres` alone was killed or frozen on a standby, whose server went on acknowledging. Its data was copied, a row was committed, both it and the primary crashed, and the copy went back into the same directory. The row was lost.
The same went for any copy from the last 0.2 s before a crash.

**The cause.** The witness of [pg-old-copy](bug-pg-old-copy.md) knew a copy in the same directory only by its stamp, and PostgreSQL does not wait for a stamp before it acknowledges.

**The fix** is evidence that needs no process to have been running (`traces` and `walPutBack` in `witness.go`).

| it is put back by | and told by |
|---|---|
| `cp` or `tar` | the time of change of `PG_VERSION`, which PostgreSQL never writes and no program can set |
| `rsync -a`, or `cp -a` of the WAL alone | a segment that has been given an earlier time since the last stamp |
| a snapshot of the device | the inode of the file system's folder under `/sys/fs`, which is new at each mount |

**What remains.** A file system that rolls back while it is mounted, or has no such folder, as ZFS, Btrfs and NFS; and WAL that is put back alone and without its times. After either, the disk and the memory are just as if the node had crashed when the copy was made.
To doubt after every unclean end would close that. But a standby whose unit crashes while the primary is down would then need an operator, and `TestAcceptancePostgresWaitsForTheStandbyThatHasTheCommits` rightly requires that it does not.
To end the standby with `tenure-postgres` would do nothing for a freeze. Its System V segment records when a killed server ended, which could narrow the window to seconds; that has not been tried. After a restore, remove `data/tenure.stamp`, and the node is in doubt.

**The tests.** `TestAcceptancePostgresDoesNotCountACopyThatHasTheLastStamp` lost a row without the fix. See also `TestTheWitnessTellsACopyThatHasTheLastStamp` and `TestAVolumeThatIsMountedAgainLeavesATrace`.
`TestTheWitnessTellsAFreshCopyThatLeavesNoTrace` is expected to fail.

**The cost.** Mounting the volume again now counts as a reboot: if that befalls a node while another is down or empty, nothing is promoted without an operator. `chown -R`, `chmod -R` or `cp -l` on the data restarts the server, in doubt.
Each node is in doubt once after an upgrade to this version, so upgrade one at a time.
