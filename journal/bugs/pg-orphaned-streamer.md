# pg-orphaned-streamer: what was left of a killed clone wrote into the next one

**Fixed.** Before it makes a copy in `spare/`, a node ends any `pg_basebackup` that is still writing there. A reviewer of `e249da6` suspected it.

**How it showed.** It was [suspected from reading](../proof/suspicions.md). We killed a `pg_basebackup` as the death of `tenure-postgres` does. The child that streams its WAL lived on, and when a second clone was made, it opened that clone's
segment. There it happened to find a file half filled, and gave up. Had it found a whole one it would have kept it open after the copy became the data. It writes the primary's own bytes, so rows are lost only if it also stalls until
that file has been recycled, and then overwrites WAL that the node has acknowledged. We did not stage that. Under systemd the unit's end kills it anyway.

**The cause.** The signal at a parent's death reaches only its own child, and the streamer opens each segment by its path.

**The fix** is `clearSpare`. It goes by the program, its working directory and its `--pgdata`, so an operator's backup is left alone. `--wal-method=fetch` has no child, but fails if the copying outlasts `wal_keep_size`.

**The test** is `TestWhatIsLeftOfACloneCannotWriteIntoTheNext`, and the planted bug `streamer-outlives-its-clone`. **The cost** is a pass over `/proc` for each clone or rewind.
