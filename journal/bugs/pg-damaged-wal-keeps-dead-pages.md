# pg-damaged-wal-keeps-dead-pages: a node with damaged WAL rejoined with pages from records that it had lost

**Fixed.** Data that is ahead of its WAL is cloned, and is never promoted. A model that tested e5991674 found it.

**How it showed.** A primary was lost during a large `DELETE` that never committed and had reached no standby. It came back with 64 damaged bytes in that WAL, was rewound, and called itself caught up. When it led again, about 71,000 of 100,000 committed rows were gone.
With the damage before the fork, the stream mended it, the node replayed its own dead branch, and it panicked when it was promoted.

**The cause.** Damage only put the node in doubt, which means that it may have *less* than it has acknowledged. This node also had *more* than its WAL said. Its route was chosen by where the readable WAL ended, and `pg_rewind` takes back only the blocks which that names.
The rest kept the dead transaction's id, which the next reign used again and committed. After a power cut of all three, such a node could also be promoted as it was.

**The fix.** A node is condemned if it has a page from beyond its WAL (`damage.go`).

| the data was last | how far its pages go |
|---|---|
| a standby's | `minRecoveryPoint` says, and a seal compares that |
| a primary's, with no reboot since | no further than it had flushed, which the witness now reads from the server's memory. The pages are read only if the WAL falls short of that |
| a primary's, and is in doubt | the pages are read, before recovery starts |

A node whose WAL goes on after a bad record is also cloned if the primary is of a later reign, whatever its pages.

| what else was considered | why not |
|---|---|
| clone only when `hasLostWAL` says so | it cannot see the loss of WAL that was never acknowledged, if no good record follows |
| condemn every WAL that has a hole | a power cut can leave one in the unflushed WAL of all three, and none could then lead |
| clone every primary that has rebooted | after a power cut of all three it may be promoted, and so must be judged first |
| read the pages after every crash | it would slow the commonest recovery. And an index build writes pages before it flushes their WAL, so a sound node would be condemned for a killed postmaster |

Two gaps were reasoned and not run. Files that are older than the last checkpoint are not read, so a wall clock that was set back since then can hide a page. And a hole of more than a mebibyte is not seen, which matters if no page is ahead and the hole is before the fork.

**The test.** `TestAcceptancePostgresKeepsNoPageThatIsAheadOfItsWAL` and `TestAcceptancePostgresKnowsHowMuchWALItHasFlushed`.

**The cost.** A primary that has rebooted reads each table file that changed since its last checkpoint before it starts. That was not measured on a large database. At first [an index build passed for damage](pg-sound-primary-is-condemned.md).
