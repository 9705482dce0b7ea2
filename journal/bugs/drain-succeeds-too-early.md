# drain-succeeds-too-early: `tenure node drain` said "holds no shard" a second before the shard came back

**Fixed.** Found by a tester who had not written the code. No data was lost, but a script that went on to service the machine killed the only primary.

**How it showed.** The only other candidate ran, but its database was down, so it declined. The command had succeeded by then, and the drained node was promoted again.

**Cause.** The command ended when the node had no lease, which is the moment of the release. Since [drain-leaves-a-shard-unled](drain-leaves-a-shard-unled.md), a shard that nobody takes goes back.

**Fix.** The answer to a drain counts the vacant shards that the node would be given as the last resort, and the command waits until there are none. One that comes back is reported as stranded.

A third tester drained a holder that had acquired its shard, and did not stand. The shard could not come back, so the command succeeded while it was unled. The count now includes those too. [It can come back now](drained-acquirer.md).
That tester also paused the drained node, for which nothing was counted while it was silent. Now it is. And by reading, the command's repeated drains could override an `--undo`; they now change nothing (`TestAWaitingDrainOverridesNoUndo`).

**Tests.** `TestADrainDoesNotSucceedWhileItsShardMayComeBack`, `TestADrainDoesNotSucceedWhileASilentNodeIsTheLastResort` and `TestADrainDoesNotSucceedWhileAShardThatWasAcquiredIsUnled` in `verify/e2e`.

**Cost.** One field of the API. The command lasts a failover longer, and up to a second more. If no vacant shard is taken for a whole `--timeout`, it fails and says so. `--no-wait` is as it was.

**Wrong guesses.** That a lease which has been released has moved. And that the command could list the node's shards first and follow those: a second tester repeated it during the vacancy, when there were none.

**What it does not promise.** A drained node stays the last resort, as the command now says. If the successor later gives the shard up, as when its promotion fails, the shard comes back.
