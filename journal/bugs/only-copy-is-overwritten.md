# only-copy-is-overwritten: a snapshot replaced the only disk with the lost writes

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** Nobody had accepted the loss, and c had the only copy of it. The cluster trimmed its log, the cut healed, and c installed a snapshot over its data.

**Cause.** An install checked only that the snapshot was further on.

**Fix.** A server that [has parted](../consensus/epochs.md) no longer follows the leader, so it orders no snapshot. And no install, nor the mending of a damaged state, goes ahead unless the snapshot has the last proposal that the directory knows to be committed (`datadir/history.go`). The data is set aside instead.
That costs an install one more opening of the staged store. Entries that the server never knew to be committed can still be replaced, as Raft requires.

**Test.** `TestASnapshotReplacesOnlyAStateOfItsOwnHistory`, with the planted bug `snapshot-overwrites-another-history`.
