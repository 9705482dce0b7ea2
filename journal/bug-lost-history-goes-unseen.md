# lost-history-goes-unseen: after a loss of history, callers that knew nothing of it are served

**Open.** Listed by a model that read e5991674. It follows only [a loss that no server can detect](../docs/operate/disasters.md#history-that-was-lost).

**How it shows.** Every disk is put back. A node that was never told of the lost history wins a shard, under a token that was issued before. etcd's clients are never told.
Nobody is barred at all if the lost history had replaced every server, since nodes then take the old ones for strangers.

**What was tried.** A leader that a census has elected raises the revision to its wall clock, as a restore does. That is three lines, and the test below then passes, as do the stories and the other tests of forks. We did not keep it, for these reasons, which are reasoned and not measured.

- Every power cut would depend on a wall clock, just when that is most likely to be wrong. One that is far ahead would have every later backup refused at its restore.
- An old majority that starts beside the real cluster now issues low tokens, which storage refuses. It would issue the highest, and storage would then refuse the real holders for good.
- A caller that sends only `seen_revision` would never be barred again, and every watch would end at each power cut.
- It does nothing for a resumed image, or for originals with their witnesses, since those hold no census.

To halt all grants at the first bar needs [stamps that cannot be forged](stamps.md). A key that signs them would have to be older than the old disks, which can be arranged, but is a new secret in every state. That was not built, and would not help before the first node calls.

**Test.** `TestANodeThatKnewNothingOfALostHistoryGetsNoTokenOfIt` in `verify/sim/world`, which is expected to fail.
