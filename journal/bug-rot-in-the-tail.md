# rot-in-the-tail: damage to the last writes of a majority's logs passes for a crash

**Open,** and outside [the assumptions](../docs/guarantees.md#what-they-assume), since it needs a majority of bad disks. Listed by a model that read e5991674.

**How it shows.** After a crash, a log whose last writes are damaged is read as one whose last writes never finished. On one server that loses nothing. Its witness does not vouch for the shorter log, and after a reboot there is no witness,
so it is in a new run, as any old disk is. A write is lost if the power goes, and it is damaged at every server that has it.

**Why there is no fix.** A power cut may leave any bytes in a write that was not synced. So a last write that was synced and then damaged can be, byte for byte, one that was never acknowledged, and after that the servers must start.
To tell them apart takes a second synced write before each acknowledgement. That doubles the time of a commit, and the same doubt then falls on the second write, though only if both are damaged. The identity is such a record already, twice a second.

**Test.** `TestRotInTheTailsOfAMajorityIsNoticed` in `internal/core/replica`, which is expected to fail. It plays the damage as the loss of the last write.
