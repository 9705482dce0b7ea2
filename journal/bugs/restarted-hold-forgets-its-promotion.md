# restarted-hold-forgets-its-promotion: a hold that was killed with its watchdog did not undo its promotion afterwards

**Fixed.** A model tester found it on the real programs.

**How it showed.** The promote hook asked a daemon to promote. `hold` and its watchdog were killed together, and `hold` was started again. The daemon finished within `--promote-time`. The next holder waited its full time, and both databases then took writes for good.

**Cause.** The next holder's wait counts on the old node to go on demoting. That duty was only in memory, and a new `hold` read its own intent only if it won the lease.

**The fix.** Each keeper reads its shard's intent as soon as the node has joined. One that has this node's name becomes a doubt, so the database is demoted twice a second, is stopped if that fails, and SIGTERM waits. Until the intent has been read, and for at most `--promote-time`, the database is demoted just as often. The name is compared and not the machine, since a restarted container has another network namespace.

**Cost.** One read for each shard at the start. A node whose intent was left behind follows nobody for `--promote-time`.

**Rejected.** To be in doubt after every start would keep every restarted standby from following for a minute. To rely on [the watching of standbys](hand-promotion-stays.md) would be too slow with many shards, which share ten demotions a second.

**Test.** `TestARestartedHoldUndoesAPromotionThatItsPredecessorBegan` in `verify/e2e`.
