# bad-sector-meets-a-compaction: one sector that could not be read stopped a server at every start

**Fixed.** Found by two testers who were attacking [rot-meets-a-rewrite](rot-meets-a-rewrite.md). No data was lost, but the cluster was one short until somebody wiped the server.

**How it showed.** A sector of the state read as an I/O error. A compaction met it, the server stopped, and at each start the same compaction came before the scrub. That fix had made it worse: its check also read sectors that held only garbage.

**Cause.** Any error in a compaction that was not corruption was taken for a failed disk.

**Fix.** A compaction of the state that cannot *read* is tried again after a second, and the scrub finishes its pass at once. If that finds the sector too, the server fetches another state while it serves.

A third tester put the sector where a start or a client's read meets it, and the server stopped again. If a second reading of that file fails too, it now closes its ports and fetches another state, as for a bad checksum (`Dir.Doubt`).
But that verdict is not recorded, and if no state comes the server stops and keeps its data, unless a majority is running without it.

**Tests.** `TestABadSectorThatACompactionMeetsStopsNothing` in `internal/storage/store`, and `TestABadSectorThatAStartMeetsIsMendedAndCondemnsNothing` in `internal/storage/datadir`. `TestAServerThatMeetsABadSectorAtItsStartFetchesAStateAndKeepsItsID` in `internal/server` does it with three real servers.

**Cost.** Until the new state has come, other compactions wait up to a second each. If the states of all servers are unreadable for a time, they wait for each other for two minutes before they stop and can be restarted.
A bad sector in the *log* has [a page of its own](bad-sector-in-the-log.md).

**Wrong guess.** To condemn the state at once, as for a bad checksum. A shared volume can fail for a moment under every server, and none would then have a state to give.
