# pg-sealing-needs-sql: a standby that could not be asked left no primary, or never followed

**Fixed.** A position, a seal, a promise and a promotion can all be had without SQL. Found by a reviewer of `e249da6`.

A transaction with over 64 savepoints across a checkpoint, a dead primary's lock on a catalog, or a password that a standby had yet to replay, left a server that took no session until it had more WAL.
A node takes no WAL until it has sealed, and each step of sealing was a query. A default of `serializable`, a long read or a paused replay had the same effect on a server that did answer.

The last three are mended where they arise: our sessions set their own defaults, and a seal resumes replay and ends the readers that hold it up. For the rest, a server that has replayed nearly all of its WAL and is mute for 2 s is stopped (`mute.go`).

| what SQL gave | without it |
|---|---|
| that the receiver has gone | the server has been killed |
| the end of the WAL | it is read from the last checkpoint, with recovery's checks (`wal.go`). `pg_waldump` knows one timeline, and takes a failure to read for the end |
| a way to show the promise | the node listens at its server's address, and refuses each login with the promise as the detail. In Tenure's metadata it would have needed a lease for each node, which any node of the fleet could take |
| that the peer is a member | a signature, whose key is the nonce in `pg_control` |
| the promotion | the signal file, which is now the only way |

The reader was compared with PostgreSQL's own answer at 266 seals in storms of crashes, freezes and power cuts, and never differed.
`TestAcceptancePostgresSealsWithNoServerThatAnswers`, `TestAcceptancePostgresFailsOverWhileACatalogIsLocked` and `TestAcceptancePostgresSealsWhateverApplicationsHaveSet` fail without the fix.

Such a failover takes some seconds longer, and restarts both servers. A mute node that has diverged is cloned, since a rewind needs a checkpoint. The fallback goes by the startup process's title, so it needs `update_process_title`,
which is on by default; and a mute node stands only if it can read its WAL since the last checkpoint within the canvass's second.

## One slow failover that is not explained

With replay paused on a drained standby, one run of `6f57596e` on a crowded machine stopped commits for 18 s. We have no logs of it, and could not repeat it, so nothing was changed for it.

| runs of `6f57596e` | how many | commits stopped for |
|---|---|---|
| one at a time, on three cores | 6 | 2.1 to 2.3 s |
| four at once on those cores | 40 | 2 to 3 s |
| the paused standby is also ahead, so the first holder must give way | 6 | 3.1 to 3.7 s |

The third was our guess at the cause, and was wrong. A shared disk that stalls is another, untested: a failover waits for several syncs in a row.
