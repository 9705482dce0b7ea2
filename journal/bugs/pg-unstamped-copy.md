# pg-unstamped-copy: a copy that had the last stamp passed for the data

**Fixed.** Such a copy is told by the traces of putting it back, or by having less WAL than PostgreSQL's memory says was acknowledged. Found while [pg-old-copy](pg-old-copy.md) was being mended.

**How it showed.** `tenure-postgres` alone was killed or frozen on a standby, whose server went on acknowledging. Its data was copied, a row was committed, both it and the primary crashed, and the copy went back into the same directory. The row was lost.
The same went for any copy from the last 0.2 s before a crash.

**The cause.** The witness of [pg-old-copy](pg-old-copy.md) knew a copy in the same directory only by its stamp, and PostgreSQL does not wait for a stamp before it acknowledges.

**The first fix** is evidence that needs no process to have been running (`traces` and `walPutBack` in `witness.go`).

| it is put back by | and told by |
|---|---|
| `cp` or `tar` | the time of change of `PG_VERSION`, which PostgreSQL never writes and no program can set |
| `rsync -a`, or `cp -a` of the WAL alone | a segment that has been given an earlier time since the last stamp |
| a snapshot of the device | the inode of the file system's folder under `/sys/fs`, which is new at each mount |

That left a file system that rolls back while it is mounted, as ZFS does, and WAL that is put back alone and without its times. After either, the disk is just as if the node had crashed when the copy was made.

**The second fix** (`memory.go`). We had said that the machine's memory is the same too. But a standby notes how far it has flushed in shared memory before it tells the primary, and a primary notes how far it has been
acknowledged before it tells a client. With `shared_memory_type = sysv`, that outlives SIGKILL. The witness takes the figure at each stamp and before each start, and a seal that finds less WAL puts the node in doubt.

**The third fix.** A server that ends by itself removes its segment, and if `tenure-postgres` was dead, the figure went with it. We first put such a node in doubt. But the fuse and the stop hook end servers in just that way while
`tenure-postgres` is frozen, about once in 200 faults of a storm, and that left `TestAcceptancePostgresThroughAStormOfLateNews` with no primary for good, so the rule was taken out. It is back, now that a seccomp filter (`filter.go`) keeps the
server from removing anything, and so it applies only when [something else takes the memory](pg-memory-taken.md). We free the segments that a server would have.
A server starts sealed, and follows only once the witness knows its segment. At first the witness was told to expect one, and each crash during a start put a node in doubt.

| other evidence | why not |
|---|---|
| doubt after every unclean end | a standby whose unit crashes while the primary is down would need an operator, and `TestAcceptancePostgresWaitsForTheStandbyThatHasTheCommits` rightly requires that it does not |
| ask the server at each stamp | it misses the last 0.2 s, and those are the rows that the other standby lacks |
| the time at which the segment was last detached | it is in seconds, and says nothing of a copy from the last one |

The layout is PostgreSQL 15's own, and no interface. It is recognised by the catalog's version, and any other says nothing, which is why the traces stay.

**The tests.** `TestAcceptancePostgresDoesNotCountACopyThatHasTheLastStamp` lost a row without the first fix, and each case of `TestAcceptancePostgresKnowsHowMuchWALItHasAcknowledged` did without the second or the third.
See also `TestTheWitnessTellsACopyThatHasTheLastStamp`, `TestAVolumeThatIsMountedAgainLeavesATrace` and `TestTheWitnessDoubtsAServerThatHasEndedUnwatched`.
`TestAcceptancePostgresDoesNotDoubtAServerThatHasShutDownUnwatched` and `TestAcceptancePostgresLeavesNoMemoryBehind` guard the filter.

**The cost.** Mounting the volume again now counts as a reboot: if that befalls a node while another is down or empty, nothing is promoted without an operator. `chown -R`, `chmod -R` or `cp -l` on the data restarts the server, in doubt.
Each node is in doubt once after an upgrade to this version, so upgrade one at a time.
PostgreSQL has no huge pages with System V's memory. A killed server's stays until the node starts again.
The filter needs `no_new_privs`, so nothing that the server starts can use `sudo`, and the node does not start where seccomp is forbidden. Each shutdown logs that `shmctl` has failed.
