# healing-loses-its-dead-voter: a stand-in with the dead voter's address crashed the leader

**Fixed.** Found by reading. It took five voters, and a second one that was emptied during a healing and started with the dead one's `--advertise`.

**Cause.** The dead voter was taken to be the one whose name and address were both missing from the new set. The stand-in had its address, so there was none, and the leader followed a nil pointer. The change was in the log, so any later leader would have too.

**Fix.** Only the name counts. A stand-in always has its voter's name, and a named spare never has a member's.

**Test.** `TestAStandInWithTheDeadVotersAddressDoesNotHideIt` in `internal/core/membership`.
