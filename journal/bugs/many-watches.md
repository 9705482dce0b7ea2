# many-watches: one caller's watches, which were sent nothing, deposed the leader

**Fixed.** A watcher pays for each time that it is woken. Who found it was not recorded.

**How it showed.** One node opened 20,000 watches of a prefix that no shard had, and acquired and released other shards. The leader was accused of silence and replaced, in three runs of three. With 5,000 it stayed, and
used all the CPU that there was.

**The cause.** Each change of holder wakes every watcher, and a watcher was charged only for what it was sent. So these cost their caller nothing, and the leader's pulses waited for a core behind 20,000 goroutines. An earlier
flood of 10,000 watches had found nothing, since no holder changed during it.

**The fix.** Each look at the feed costs 10 µs, and each pulse what a unary call does. The watchers of a caller in debt wait their turn, and not for the next change, so they go on one at a time and in larger batches.

**The test** is `TestWatchersPayForChangesThatAreNotForThem` in `internal/server`. Under the same flood there was no election in two runs, and no other caller waited more than 0.6 s.

**What it costs.** A thousand routers that share a certificate spend a third of its pace on pulses. In plain text each connection is a caller, so there this stops only a mistake.

**Since then** [one budget for all watchers](../serving/routers.md) has replaced this charge, and a change wakes only the watchers of its prefix. The test is now `TestAQuietWatchGetsItsPulsesAndNothingOfOtherPrefixes`.
