# pg-suspect-cannot-be-cleared: a sound primary is condemned if its server cannot say that a new file is unused

**Ended with [the example](../databases/postgres.md).** What follows was written before that.

**Open.** It is what is left of [pg-sound-primary-is-condemned](pg-sound-primary-is-condemned.md), and was found by the model that fixed that. It loses no row. It costs a clone, or leaves no primary until an operator acts if another node has lost its data too.

A power cut meets `CREATE INDEX` or a rewrite, and one of these holds:

- A transaction was left prepared. Its new files are in no catalog yet, and it may still commit them. Its record in the WAL lists the files, so reading that would be the cure.
- The server takes no session there: the dead primary had a catalog locked, as in `VACUUM FULL pg_class`, or the database allows no connections.

A hash index that is growing may also write one empty page ahead of its WAL, in a file that is in use. That was reasoned, and not run.

**What was fixed.** It used to be enough that `max_prepared_transactions` was not 0, since `pg_prepared_xacts` is empty during recovery. The count is now read from the server's memory (`mayHavePrepared`).

**The test.** In `TestAcceptancePostgresTakesNoNewFileForDamage`, the case that only allows them failed before that. The one that leaves a transaction prepared is expected to fail.
