# etcd-session-is-issued-twice: a put was confirmed with another server's receipt

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** A retired server had opened its session of the keyspace in the lost history, and a voter opened one at the same revision afterwards. After `accept-loss`, a put at the voter was confirmed and never took effect.

**Cause.** A session's id is the revision that opened it. The acceptance did nothing to the keyspace, so etcd's revisions were used again too.

**Fix.** An acceptance now begins the history as a restore does (`Table.beginHistory`). The keyspace's revision goes to the wall clock, every session ends, and earlier watches are told that they are compacted.
That is done at the acceptance's place in the log. A restore had done it at the first write of a batch, and servers cut their batches differently.
A write that is under way just then is told that it timed out. Until the loss is accepted, an id can still be issued twice, as a token can.

**Test.** `TestAnAcceptedLossEndsSessionsAndWatchesAndKeepsKeys`, with the planted bug `lost-session-goes-on`.
