# pg-standby-counts-twice: a standby that reconnected confirmed a commit by itself

**Fixed.** Found by reasoning, by the author of [the stand-in](pg-resumed-memory-image.md), and then shown by the test.

**How it showed.** One standby is down, and a commit that the other has flushed waits for Tenure. That standby reconnects, and the primary has not heard that its old connection has ended. The commit is confirmed,
though it is on two nodes and not under the mark. It would be lost if the primary then died, and the standby were resumed from an older image of its memory.

**Cause.** `ANY 2` counts connections, and not standbys.

**Fix.** Each answer of the server already waits for its parent. That now holds back a standby's login until its other senders have ended, and ends them (`senders.go`). To tell whose a sender is, each node
spells the alias with a different letter in upper case, which PostgreSQL ignores when it counts.

| another way | why not |
|---|---|
| a replication slot for each standby, which takes one connection | it keeps WAL for a standby that is down, and on every former primary |
| the stand-in looks for a second connection | it may look too late |
| clear what the old connection has acknowledged | a reply that the network has delayed brings that back |

**Test.** `TestAcceptancePostgresCountsAStandbyThatReconnectsOnce` in `verify/e2e`. Without the fix the row is shown while Tenure is frozen.

**Cost.** The parent reads a process's title for each answer, which takes it 17 µs where it took 6. On a crowded machine that cost the smallest queries 20 to 45% of their rate, and commits about a quarter. A standby cannot reconnect while its old sender is frozen. In an upgrade, the rule holds once the primary has been restarted and the standbys follow it anew.
