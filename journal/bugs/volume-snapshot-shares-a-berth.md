# volume-snapshot-shares-a-berth: a snapshot of a state volume retracted its original's promises

**Open for a machine that is cloned whole,** as the paragraph on what is left says. `TestACloneOfASponsorsMachineCannotRetract` in `verify/sim/outages` is expected to fail.

**Fixed.** Found by a model tester on 699a9561.

**How it showed.** A holder and its standby were cut off, and led on by promises. On the advice of `lease get`, the standby was started elsewhere from a snapshot of its state volume. It retracted, and led beside the holder.

**Cause.** A copy was told only by its inode and the machine's id. A snapshot keeps the first, and a container lacks the second or shares its image's.

**Fix.** The file notes where it was last taken, and gets new text unless it is shown to be in the same place (`berth/place.go`). The advice says that a copy cannot retract.

| the last process ran | the berth is kept if |
|---|---|
| in this boot | the device is the same, so the lock shows that it has ended |
| in another boot | the path is the same, and either the volume has a world-wide id or the machine has an id that is not its image's |

The volume's id, the machine's id and the inode must be unchanged in either case.

**Not chosen: putting those into the digest.** A device's number means something only within a boot, and every berth would have changed at the upgrade.

**Cost.** A container with neither id gets a new berth when its machine reboots. If all of a shard's nodes do so while its holder is unheard, the shard waits for an operator. Mounting the host's `/etc/machine-id` avoids that.

**What is left.** A machine that is cloned whole still has its original's berth, unless its volume shows an id. So does a volume with an id that is torn from a running container with no machine id, and attached to another.

**Tests.** `place_test.go` in `internal/process/berth`.
