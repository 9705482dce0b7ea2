# pg-logical-decoding-shows-a-lost-row: a logical consumer was told of a commit that was then lost

**Fixed.** Decoding waits until the WAL has been acknowledged. A model that tested e5991674 found it.

**How it showed.** With `wal_level = logical`, a primary that was cut off from its standbys gave `pg_recvlogical` a row and its `COMMIT`. Its successor lacked the row.

**The cause.** PostgreSQL 15 decodes as far as its own flush. The server's parent held a sender's output only against the lease.

**The fix.** Whatever begins to decode first lists its slot's folder, so the filter now has the opening of a folder wait for the parent (`decoding.go`). A function that is called from SQL has by then chosen where to stop, and is held until that is acknowledged.
A sender is remembered, and each of its sends waits for the record that it is decoding.

| what else was considered | why not |
|---|---|
| pin `wal_level` | it is one line, but takes decoding away, and a server that has a logical slot would not start |
| know a decoder by its slot, when it sends | the SQL functions have let go of the slot by then, and every standby's sender would pay for the look |
| hold each send until all that is flushed is acknowledged | under load every message would wait for a round trip |

**The test.** `TestAcceptancePostgresDecodesNoCommitThatIsWaiting` has a consumer of each kind.

**The cost.** Decoding stops while commits do. Each message to a consumer has the parent look at the server's memory twice.
A model that tested the fix measured `pg_recvlogical` at 2,000 to 3,200 rows a second, against 34,000 to 40,000 at e5991674 on the same cores. That is **about 15 times slower**, in 7 of 7 timings on a busy machine.
A consumer of a database that writes faster never catches up, and its slot keeps WAL until the primary's disk is full.
The cause was read, not profiled: each row is one send, and each look reads `postmaster.pid`, attaches the memory, searches its index and detaches. To attach once for each decoder should cure it, and has not been tried.
