# old-disk-among-strangers: a server whose old disk knew none of the present ids was never repaired

**Fixed.** Found by a tester who had not written the code. No data was lost: the cluster served one voter short, until somebody wiped it.

**How it showed.** A server's volume was imaged. In time each of the three was given a new id, by repairs. The image was put back, and that server waited for ever for two ids that had gone.

**Cause.** News of a configuration came only by gossip. The old disk called only ids that were gone, and the members called only its successor, so every greeting was refused. It is what [own-old-disk-retires](own-old-disk-retires.md) left.

**Fix.** A refusal describes the server that gives it. If that has a newer configuration of the same cluster, the caller takes it as it would from gossip. It then hears that it was removed, and is repaired.

Two more testers put back a disk that knew no present *address* either. That has nobody to ask, but the members call it. So a caller that is turned away within its own cluster now describes itself in turn.

**Tests.** The stories `old_disk_among_strangers` and `old_disk_knows_no_address`.

**Cost.** One more kind of frame between servers, which older ones ignore.

**Wrong guesses.** That only a spare is of interest among strangers; and that only the caller can learn from a refusal.
