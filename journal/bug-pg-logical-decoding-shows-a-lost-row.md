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

**The cost.** Decoding stops while commits do. Each message to a consumer has the parent look at the server's memory twice, which was not measured.
