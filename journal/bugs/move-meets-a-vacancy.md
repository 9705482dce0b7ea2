# move-meets-a-vacancy: a planned move accepted a loss because it came a moment late

**Fixed.** Found by a model that read the cure of [another bug](late-move-overrides-a-pause.md).

**How it showed.** A move that arrived just after its shard had fallen vacant gave it to the target at any position.

**Cause.** One command had two meanings, and the state of the shard chose between them.

**Fix.** A move says which it means: `accept_loss`, or `--accept-loss`. We had [rejected a flag](../leases/five-rules-of-choosing.md) to keep the runbook's command. To accept a loss only for a shard that is stuck would still have gone by timing, since a primary that dies under a `max_lag` leaves it so at once.
A call without the field means what it did, so that programs of e5991674 can still accept a loss.

**Cost.** A script that accepts a loss with the command needs the flag.

**Test.** `TestOnlyAMoveThatSaysSoAcceptsALoss` in `internal/core/placement`, and the trial `move-meets-a-vacancy`.
