# evidence-goes-unread: some signs of an old disk or a resumed image could be read, and were not

**Fixed.** Found by a model that [tried to refute the assumptions](../consensus/assumptions.md#an-attempt-to-refute-them). Each case needs most disks to be bad at once, or an image of a machine's memory.

| the sign | the cure | the test |
|---|---|---|
| A witness has counted more writes than its disk has | The count is saved in the identity, so the data is set aside as a log that has lost its end | `TestADiskThatLacksAWriteWhichItsWitnessCountedIsNotUsed` |
| The same, after the volume has been mounted again, or put back to before the last start | Half of the file's checksum leaves the mount out. Such a file vouches for nothing, but its count stands, whichever start it is of | The same, and `TestOnlyATestimonyOfThisIDAndSettingIsRecalled` |
| The hypervisor's count of resumes, at a node | The node's leases are no longer held, and it ends without a word to the cluster | `TestANodeThatIsResumedFromAnImageHoldsNothing`, `TestThePythonClientEndsALeaseWhenTheRulesSay` |
| The same count, at a server | The systemd unit makes the device readable, and passes it in | None |
| The id of the disk under encryption, or under Btrfs on one disk | It is read | `TestAnEncryptedVolumeHasTheIDOfItsDiskAndOneOfLVMHasNone`; none for Btrfs |
| The commits that set-aside data remembers of the others | The census requires the highest index among them | `TestAnAsideSaysWhatItsIdentityKnewOthersToHaveCommitted`, `TestACensusRequiresWhatDataThatWasSetAsideKnowsToBeCommitted` |

No hypervisor, encrypted volume or running systemd was tried. Files stand in for the device and for `/sys`.

## Choices

- **A longer witness file** was the first idea. The last release writes over a file without cutting it, and would never have had a witness again after a downgrade. Two halves of a checksum keep the length, and that release's files still vouch.
- **To move the lease clock on at a resume** would have needed no new rule. But `hold` hands that clock's readings to the kernel and to its hooks. And a node that lapsed and resumed would share its incarnation with an original that may still run.
- **The price** of the witness's count is a server that moves away by an early snapshot, and returns with fewer writes to a machine that has not rebooted. It is repaired, where it could have been seated.

## What is left

A resumed node's database is another process, and leads until its node has demoted it, which is within a heartbeat and a demotion. A node that may not read the device, as under a user other than root by default, notices nothing.
Set-aside data also remembers the others' terms. That is not used: a leader commits an entry as it takes office, so the index shows nearly all that the term would.

The simulator's witness only vouches, so that its rollbacks go on testing what the other servers notice. The story that showed the second case there has therefore given way to the tests above.
