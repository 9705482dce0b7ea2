# loss-cannot-be-accepted: a loss that only servers had shown could not be accepted, so tokens went back

**Fixed.** Found by a model that tested 6091f358.

**How it showed.** Two disks of three were put back, the third server returned, and the status said that history was lost. No node was barred, as is always so if the callers have no stamps. `accept-loss` refused,
and the status advised emptying that server. After that a shard's token went from 34 to 6, and etcd's revision from 31 to 2.

**Cause.** Servers had been taught to [notice another history](../consensus/epochs.md), and the acceptance still went only by bars.

**Fix.** The command and the leader take either for a loss. The status advises the command, which also has that server set its data aside.

**Test.** `TestALossThatOnlyAServerShowsCanBeAccepted` in `verify/sim/world`.

**Cost.** A server's evidence is not logged, so it counts only while that server runs.
