# pg-copy-of-a-rewind: a copy from the middle of a rewind never followed

**Fixed.** The data itself says that it is in pieces, and such a node is cloned. Found by a storm of faults.

A storm with old copies among its faults ended with a standby that never sealed. Its log showed that it had been copied during a rewind, and that `data/` had later been put back without the file `rewinding` beside it.
So the node took the pieces for whole, and waited for ever for its recovery. Killing `pg_rewind` at different moments, and keeping only `data/`, left a node in the same state at the fourth try.
`pg_rewind` empties the files that it will fetch, so the pieces may lack WAL, or the `postgresql.conf` that includes the node's role. A first test removed only the new timeline's WAL, and passed without the fix.

The mark is now within the data too, as `data/rewinding`. It is a named pipe, since `pg_rewind` removes any file that the primary lacks, and passes over a pipe. `cp -a`, `tar`, `rsync -a` and snapshots keep it.

`TestAcceptancePostgresClonesACopyFromTheMiddleOfARewind` never ends without the fix. It costs two syncs for each rewind.
