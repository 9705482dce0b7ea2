# drain-succeeds-too-early: `tenure node drain` said "holds no shard" a second before the shard came back

**Fixed.** Found by a tester who had not written the code. No data was lost, but a script that went on to service the machine killed the only primary.

**How it showed.** The only other candidate ran, but its database was down, so it declined. The command had succeeded by then, and the drained node was promoted again.

**Cause.** The command ended when the node had no lease, which is the moment of the release. Since [drain-leaves-a-shard-unled](bug-drain-leaves-a-shard-unled.md), a shard that nobody takes goes back.

**Fix.** It lists the node's shards first, and waits until other nodes hold them. One that comes back is reported as stranded. It does not wait if the node is dead or stands for nothing, since nothing can then come back.

**Test.** `TestADrainDoesNotSucceedWhileItsShardMayComeBack` in `verify/e2e`.

**Cost.** The command reads the list of all leases before it begins, and lasts one failover longer. While a shard has no taker at all it goes on waiting, and names that shard. `--no-wait` is as it was.

**Wrong guess.** That a lease which has been released has moved.
