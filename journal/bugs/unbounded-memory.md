# unbounded-memory: headers, refusals and sessions that do not read took a server's memory

**Fixed.** What callers make a server hold is bounded over all connections, at 384 MiB and 32 KiB for each caller. At the bound, the caller that holds most loses connections. Found by a reviewer of `e249da6`.

**How it showed.** A reader reached 1.2 to 2 GB in three ways: 2 MB of repeated headers on one gRPC connection; calls with a name of 4 MB, whose refusals it did not read; and 170 sessions that did not read.

**The causes.** gRPC allows 16 MB of headers on each stream. `FORBIDDEN` quoted a name that had not been validated, and any refusal was weighed as 256 bytes. Each session was bounded, and their sum was not.

**The fix.** Headers may have 16 KiB. A refusal quotes 255 characters of a name, and is weighed with its message, which also keeps a delivery of refusals within the size of a frame. [The ledger](../serving/callers.md) counts each connection and
stream, unfinished frames, gRPC messages and JSON bodies, and answers that have not been sent.

**The tests.** `TestAGRPCCallCannotBringMegabytesOfHeaders`, `TestARefusalIsSmallAndIsWeighedWhole`, `TestUnfinishedRequestsAreBoundedOverAllConnections`, `TestUnsentAnswersAreHeldInTheLedgerUntilTakenOrDropped`,
`TestASessionKeepsNoMemoryForAnswersThatItHasSent` and those of package `callers`. The three floods took a real leader to 40, 61 and 664 MB.

**The cost.** One caller may still fill the whole room while nobody else needs it, and the garbage collector allows about as much again.
