# pg-copy-of-a-rewind: a copy from the middle of a rewind never followed

**Fixed.** The data itself says that it is in pieces, and such a node is cloned.

A storm with old copies among its faults ended with a standby that never sealed. Its log showed that it had been copied during a rewind, and that `data/` had later been put back without the file `rewinding` beside it.
So the node took the pieces for whole, and waited for ever for a recovery that lacked its WAL.

The mark is now within the data too, as `data/rewinding`. It is a named pipe, since `pg_rewind` removes any file that the primary lacks, and passes over a pipe. `cp -a`, `tar`, `rsync -a` and snapshots keep it.

`TestAcceptancePostgresClonesACopyFromTheMiddleOfARewind` never ends without the fix. It costs two syncs for each rewind.
