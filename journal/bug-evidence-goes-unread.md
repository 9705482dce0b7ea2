# evidence-goes-unread: some signs of an old disk or a resumed image could be read, and are not

**Open, but for the first case.** Found by a model that [tried to refute the assumptions](assumptions.md#an-attempt-to-refute-them). Each case needs most disks to be bad at once, or an image of a machine's memory.

| the sign | how it was shown | the cure |
|---|---|---|
| A witness has counted more writes than its disk has | Real servers lost an acknowledged write when two of three were killed, and their last write was damaged or their files were put back | **Fixed.** The count is saved in the identity, so the data is set aside as a log that has lost its end |
| The same, after the volume has been mounted again | The test below | One checksum covers the witness's numbers and its mount, so a file of another mount cannot be told from a damaged one. It needs a second checksum |
| The hypervisor's count of resumes, at a node | Reasoned | The clients and `hold` would end their leases when it changes |
| The same count, at a server | Read in `deploy/tenure.service`, whose `PrivateDevices` hides the device | The unit must pass it in, and its user must be allowed to read it |
| The id of the disk under an encrypted volume or Btrfs | Read in `internal/storage/volume/id.go` | Take the id where the volume has just one disk |
| What data that was set aside remembers of the others' disks | Read in `internal/storage/datadir/aside.go` | Its identity may be whole though its log is not, and could show another disk to be old |

**Why the rest was not built.** The second case changes the witness's file, which must still be read across an upgrade. The next three need a hypervisor or a cloud's volumes to be tested, and we had neither. The last was not tried.

**Tests.** `TestADiskThatLacksAWriteWhichItsWitnessCountedIsNotUsed` in `internal/storage/datadir` has the first case.
`TestAMajorityThatIsPutBackWithNoRebootIsNoticed` in `internal/core/replica` has the second, and is expected to fail. The simulator's witness only vouches, like a real one of another mount.
