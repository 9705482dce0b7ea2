# Ten bugs chosen blind

Chosen from the host's source and docs/guarantees.md alone, before any test, harness or earlier planted bug was read.
If one turns out to be planted already, the first unused reserve takes its place. [What came of them](power-cuts.md#ten-bugs-chosen-blind) is recorded with the power cuts.

1. `Log.Append` stores the HardState even when it is nil. A server votes, appends entries with no new HardState, and restarts
   with term, vote and commit at zero. It can vote twice in a term.
2. `Log.Append` deletes a conflicting suffix up to, and not including, its last entry. A deposed leader's log is cut back, and it restarts before
   the log has grown as long again. It finds the old last entry and the old HardState, behind a gap.
3. `writeLog` syncs the first append of a group, not the last. Two appends share a sync, the second is acknowledged, and the power goes.
4. A finished download is never forgotten (`h.download` stays set). One is cancelled or discarded, the server later needs another, and
   never fetches it. A reshape or a majority that needs this server waits for good.
5. `staging.discard` keeps the files of the earlier checkpoint. A download changes source, and the files of two checkpoints, which can have the same
   names, make up one store.
6. `Quarantine` keeps its verdict in memory only. A disk is caught having forgotten, the process dies before it is set aside, and it comes back under its old id.
7. The watch feed starts at revision 0, not at the state's. A server restarts or installs a snapshot, and leads. A watcher resumes from an older
   revision, and silently misses the changes between.
8. `prepare` answers as soon as the loop has taken the step. A reservation or a founding is acknowledged, the power goes, and the server is a spare again, free to found another cluster.
9. `settle` quarantines the data for any fault, not only for damage. A full disk or a failed write strikes every server, and all give up their ids.
10. Pebble's `Fatalf` only logs. A sync of the log fails, the write is acknowledged, and the power goes.

Reserves, in order:

11. `SyncedWrites` counts writes that are not synced. The identity records one, the power goes, and an honest disk is set aside.
12. `finishInstall` always resets the log. Entries after the snapshot that the server had acknowledged are lost.
13. A source sends a checkpoint's files without heeding their checksums. A rotten block reaches every newcomer.
14. `openData` does not compare the log's writes with the identity's count. A log that has lost its end votes.
15. `run` returns without waiting for its workers. The old log writer appends while a snapshot is installed.
16. `answersTo` ignores the id. A server that was wiped takes what was meant for its old id.
