# lost-history-goes-unseen: after a loss of history, callers that knew nothing of it are served

**Narrowed** at version 10, as the last section says. The rest is [an open bug](../consensus/assumptions.md#lost-history-goes-unseen). Listed by a model that read e5991674. It follows only [a loss that no server can detect](../../docs/operate/disasters.md#history-that-was-lost).

**How it shows.** Every disk is put back. A node that was never told of the lost history wins a shard, under a token that was issued before. etcd's clients are never told.
Nobody is barred at all if the lost history had replaced every server, since nodes then take the old ones for strangers.

**What was tried.** A leader that a census has elected raises the revision to its wall clock, as a restore does. That is three lines, and the test below then passes, as do the stories and the other tests of forks. We did not keep it, for these reasons, which are reasoned and not measured.

- Every power cut would depend on a wall clock, just when that is most likely to be wrong. One that is far ahead would have every later backup refused at its restore.
- An old majority that starts beside the real cluster now issues low tokens, which storage refuses. It would issue the highest, and storage would then refuse the real holders for good.
- A caller that sends only `seen_revision` would never be barred again, and every watch would end at each power cut.
- It does nothing for a resumed image, or for originals with their witnesses, since those hold no census.

To halt all grants at the first bar needs [stamps that cannot be forged](../consensus/stamps.md). A key that signs them would have to be older than the old disks, which can be arranged, but is a new secret in every state. That was not built, and would not help before the first node calls.

**Test.** `TestANodeThatKnewNothingOfALostHistoryGetsNoTokenOfIt` in `verify/sim/world`, which is expected to fail.

## Grants stop where the loss shows

A bar now has the prefixes of its node's certificate, and the leader grants none of those shards. That needs no signed stamp, since the node could take those shards anyway. A running server with another history stops every grant,
until that history's loss is accepted. Only the leader's proposals change, so the rule also holds at version 9, where a bar cannot store prefixes and so stops every shard.

| weighed | why not |
|---|---|
| Stop renewals too | It would depose every primary of a team for one node's word. A lease that was granted before the bar has done its harm already |
| Stop etcd's locks | Those have no prefixes in common with shards, and a refused keep-alive demotes a Patroni. They are [shut](../disks/shut-after-a-restore.md) after the acceptance |
| After a census, grant nothing for two heartbeats, so that stamps can arrive | It is one more timer, and nodes that back off after an outage may take longer |
| [Count tokens from clocks](../consensus/tokens-from-clocks.md) | Wrong clocks would spoil restores |

We first stopped grants for any server that had parted. The simulator then showed grants refused just after an acceptance, while the lost servers were setting their data aside.
The audit has a node that claims to be ahead, and would now have stopped the whole run. It has a certificate for shards of its own.
