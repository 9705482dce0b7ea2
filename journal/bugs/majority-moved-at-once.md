# majority-moved-at-once: the originals of a majority that was moved by snapshots can serve again

**Fixed** where volumes have ids, as the last section says. The rest is [an open bug](../consensus/assumptions.md#majority-moved-at-once). Listed by a model that read e5991674.

**How it shows.** b and c are stopped together, and snapshots of their volumes start on other machines. A census seats those, and writes go on. Later the originals start on the first machines, which were never rebooted, while a is away. All since the move is lost.

**Why there is no fix.** Take the run in which no snapshot is made, and a dies while b and c are stopped. The originals have the same disks and witnesses in both, and hear the same. In that run they are an honest majority, and must serve.
Nor can the snapshots refuse to: they and a see just what they would after a reboot of b and c. Only a store outside the cluster, which each start had to consult, could tell these apart.

**What to do.** Move one server at a time, and wait for its `/readyz`. Otherwise empty the first machines.

**Test.** `TestOriginalsOfAMajorityThatWasMovedAtOnceLoseNothing` in `internal/core/replica`, which is expected to fail.

## Volumes' ids

The proof was wrong to say that the snapshots see only a reboot. They can look beneath the file system. The identity now has the id of the volume on which the server last had a seat, and a census does not close while a majority is on others.
`accept-risk` is the operator's word that the originals will not start. The id changes only once the server is seated, so a second reboot launders nothing. It needs no version, since an older build only answers that it has not moved.

| the id | verdict |
|---|---|
| The disk's world-wide id, from `/sys` | Chosen. By its standard it stays with the volume, and any user can read it, in a container too |
| The machine's UUID, or `/etc/machine-id` | A rescheduled pod changes both though its volume is the same, and a cloned machine keeps the second |
| A virtio disk's serial | Whoever attaches the disk chooses it |
| The disks under LVM or RAID | They can be changed in service, and the next power cut would then wait for an operator |

We first meant to count a moved disk as an old one, which needs no new field. But two of four voters would then wait, though their originals are no majority.
No cloud's volume was tried. A platform that gives the same volume a new id at each attachment would make a cluster wait for `accept-risk` when all of it is stopped and started.

**Tests.** `TestAMajorityThatIsMovedAtOnceWaitsForAnOperator`, `TestServersThatMoveInTurnOrAsNoMajorityNeedNoOperator` and `TestAVolumeIsKnownByItsWorldWideIDAlone`.

## A volume with no id

A wait is better than a loss, so two verdicts of that table were reversed. A volume with no id goes by a hash of its mapping's UUID, the ids of the disks beneath it, the firmware's UUID and `/etc/machine-id`, as far as those can be read.
A machine id that is in memory is left out, since it changes at each boot. An ordinary reboot changes none of the rest.

**The cost:** the cluster waits for `accept-risk` if a majority of such volumes starts on other machines at once, or if the disks under a majority were changed since those servers last started.
Nothing shows in a container that sees no disk's id and has no machine id, and that stays open. It has not been tried on a real LVM or cloud.

**Test.** `TestAVolumeWithNoIDIsKnownByItsPlace`.
