# bad-sector-in-the-log: one sector of the log that could not be read stopped a server at every start

**Fixed.** It is what [bad-sector-meets-a-compaction](bad-sector-meets-a-compaction.md) had left, and was found while that was being mended. No data was lost, but the cluster was one short until somebody wiped the server.

**Cause.** A flipped bit in the log or the identity costs a server its id, and the leader then repairs it. An I/O error only stopped it, because a volume may fail for a time under every server, and they must not all give up their data.

**Fix.** If a second reading of the file fails too, the server closes its ports and asks the others to describe themselves (`server.dispensable`). If a majority of the voters is running on its data, it sets its own aside, and rejoins as an empty disk does: under a new id,
and with no vote until it has caught up. Otherwise it stops and keeps its data, as before, and asks again at its next start. Of two that ask at once at least one finds the other closed, so a majority always keeps its data.

**Tests.** `TestAServerThatCannotReadItsLogRejoinsOnlyIfAMajorityHasItsData` in `verify/e2e`, and `TestABadSectorAnywhereIsHarmlessOrADoubtThatIsNotRecorded` in `internal/storage/datadir`, which tries every sector of a directory.

**Cost.** A volume that fails twice running under one server, and then recovers, now costs that server its id and a snapshot. What it set aside may be kept until an operator deletes it, since it cannot be read to its end.

**Wrong guess.** To wait for a *leader* among the others. After a power cut they elect none until they have heard from this server, or that it has set its data aside.

**A sibling.** Pebble reads each table's figures after a start, and began again at once for as long as one could not be read. That took a core and flooded the server's output until another state had come. Such a read now pauses for 10 ms
(`TestATableThatCannotBeReadIsNotTriedWithoutAPause` in `internal/storage/store`).

**What the fix broke.** A tester who had not written it had the reads of one server's identity and log fail for 9 s after a power cut. The server set its data aside and surveyed that once, during the fault, so it could not say whose data it was, and the others waited until it was restarted.
A spare now looks again each second at data that has no id because a read failed (`Dir.SurveyAgain`). The cluster has a leader about a second after the disk is well (`TestASpareSaysWhoseDataItHasSetAsideOnceThatCanBeRead` in `internal/server`).
While neither the identity nor the rest can be read, the others still wait, and the spare tries the whole survey each time.

**What it had left.** A spare that could not read its identity stopped at every start, for want of a majority in a cluster that it did not have. One that is known to hold neither a state nor an entry now takes a new id, as it does for a flipped bit
(`TestASpareThatCannotReadItsIdentityTakesAnother`).
