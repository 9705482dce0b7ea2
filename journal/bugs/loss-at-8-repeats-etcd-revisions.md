# loss-at-8-repeats-etcd-revisions: a loss that was accepted at version 8 never raised etcd's revision

**Fixed.** Found by a model that tested the fixes to e5991674.

**How it showed.** etcd's revision had reached 21. After the loss, its acceptance and an upgrade, the next put got 2.

**Cause.** At version 8 an acceptance must replay as it did, and the epoch that the upgrade begins did not make up for it.

**Fix.** That epoch now raises the keyspace to where the loss was accepted. Until the upgrade the revisions still repeat.

**Test.** `TestALossThatWasAcceptedAtVersion8RaisesEtcdsRevisionAtTheUpgrade` in `internal/core/state`.

**Cost.** If a loss was ever accepted, the upgrade ends etcd's watches once.
