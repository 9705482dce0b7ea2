# restore-forgets-later-safeguards: a restore forgets a quorum or the failsafe that came after the backup

**Narrowed.** The manual admitted it, and a model that read `699a9561` listed it.

**How it shows.** A member is added to a quorum after the backup, and confirms a write beside one old member, which then loses its disk. After the restore all of the old members answer, and elect a replica without that write.

**What was narrowed.** Candidacies declare their quorum, and after a restore all members of both the backup's and the declared ones must answer. That covers every quorum of `tenure hold`.

**What is left.** A quorum that only an operator has set is known to no node. Nothing was tried for the failsafe's half, which needs `--had-sponsors`.

**Test.** `TestALostChangeOfQuorumLosesNoWrite` in `internal/core/placement` is expected to fail for a quorum that is not declared, and passes for one that is.
