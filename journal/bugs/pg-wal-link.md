# pg-wal-link: with `pg_wal` on another disk, a rewind that was cut short stranded the node

**Fixed.** The copy that is made before a rewind has WAL of its own.

Found by a tester who had not written the code. `data/pg_wal` was a link, and `cp --archive` copied the link. So `pg_rewind` wrote over the copy's WAL too, and when that was put back, PostgreSQL never started again. No row was lost.

`copyToSpare` copies through the link. `TestAcceptancePostgresUndoesARewindOfWALOnAnotherDisk` fails without that. The data's disk needs room for the WAL, which stays there after a rewind that is undone, as after a clone.

The same tester read that a `pg_wal` which is a mount point goes with the old data to `spare/`, which can then never be removed, so the node could be neither cloned nor rewound a second time.
`clearSpare` now renames what it cannot remove: `TestAVolumeInTheSpareDoesNotStopTheNextCopy`.
