# pg-promotion-meets-the-archive: an archive that hung, or had a later timeline, left a shard unled for good

**Fixed.** A model tester found both. A promotion asks the archive which timelines are taken, and that had caused them.

**How it showed.** A shard was moved to a node that archived its history and died before anybody followed it. The next winner was noted as a fork, though it was sound. And under an archive that hung, the winner was killed after `--promote-time`, so the shard still waited when the archive was back.

**The cause.** The reload that gives recovery the archive also wakes it. In the milliseconds before the request, it found the dead node's timeline and made that its parent, whose history had another's signature. And nothing limited the archive's time.

**The fix.** The command finds nothing until recovery has taken the request. It keeps a history that it then finds, since standbys ask for each. It gives the administrator's command 5 s for a file. `timeout` was not used, since PostgreSQL ends if a command is missing or dies of a signal.

**The cost.** An archive that takes over 5 s counts as one that is down. The new timeline may then have the number of one that only the archive has, and its archiving may fail.

**The test.** `TestAcceptanceAPromotionPassesOverATimelineThatOnlyTheArchiveHas` and `TestAcceptanceAnArchiveThatHangsForEveryFileStopsNoPromotion`.
