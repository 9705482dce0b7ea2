# pg-fork-started-by-hand: a standby that was written to, and then started without `hold`, passes for sound

**Narrowed.** A model tester found it. 699a9561 has it too.

**How it showed.** With its `hold` stopped, a standby was run as a primary, and then started as a standby by hand. It was called healthy, and won the next failover without the rows that had been confirmed since. Nobody could follow it.

**The cause.** [The only sign](pg-fork-wins.md) is the state in `pg_control`, which that start erases. On the holder's own timeline nothing compared the WAL.

**The fix.** Before a run of a server is first linked, its last record is compared with the holder's. If they differ on the holder's timeline, it is noted as a fork and rebuilt. On an earlier timeline either may be the fork, so it is only left unconnected.

**What is left.** It can still win if the holder dies before its `hold` is back, or has recycled that WAL. Its own files do not show the fork, since a holder's shutdown writes the same kinds of record. A cure would have to keep the end of the WAL outside the data directory.

**The cost.** One more connection to the holder after a restart of the server or of its `hold`.

**The test.** `TestAcceptanceAForkThatWasStartedByHandIsNotConnected`. `TestAcceptanceAForkThatWasStartedByHandGivesNoPosition` is expected to fail.
