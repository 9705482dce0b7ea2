# rot-in-the-tail: damage to the last writes of a majority's logs passes for a crash

**Fixed** but for the very last write, as the last section says. That is [an open bug](../consensus/assumptions.md#rot-in-the-tail). Listed by a model that read e5991674.

**How it shows.** After a crash, a log whose last writes are damaged is read as one whose last writes never finished. On one server that loses nothing. Its witness does not vouch for the shorter log, and after a reboot there is no witness,
so it is in a new run, as any old disk is. A write is lost if the power goes, and it is damaged at every server that has it.

**Why there is no fix.** A power cut may leave any bytes in a write that was not synced. So a last write that was synced and then damaged can be, byte for byte, one that was never acknowledged, and after that the servers must start.
To tell them apart takes a second synced write before each acknowledgement. That doubles the time of a commit, and the same doubt then falls on the second write, though only if both are damaged. The identity is such a record already, twice a second.

**Test.** `TestRotInTheTailsOfAMajorityIsNoticed` in `internal/core/replica`, which is expected to fail. It plays the damage as the loss of the last write.

## Notes in the log

The argument holds only for the last write, but damage to any write since the identity was last saved went unnoticed. Each write now ends with a note of how many had been synced before it, and a start searches the newest write-ahead file for those.

| weighed | outcome |
|---|---|
| Pebble's own search past damage | It skips the rest of the damaged block of 32 KiB, which is all of a quiet log's tail |
| The synced offset in Pebble's chunks | By its source, it leaves out the end of each full block, so it falls behind as the file grows |
| A later write's number alone | Some writes are not synced, so an honest power cut can damage one and leave the next |
| A field in each write's tail record | Older builds refuse a longer record, and a lost sector takes the lengths that lead to it |
| A note that only the write-ahead file has, found by a secret mark | Chosen. Older builds skip it, and no caller can forge it |

The count is saved in the identity before the log is opened, because opening deletes the notes. That costs 22 bytes in each write, and at a start one more reading of that file and often one more save. None of it was timed.

**Tests.** `TestDamageThatALaterWriteShowsToHaveBeenSyncedIsNoCrash` and `TestDamageToAWriteThatMayNotHaveBeenSyncedIsACrash` in `internal/storage/datadir`.
