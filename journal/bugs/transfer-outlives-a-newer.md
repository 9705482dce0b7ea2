# transfer-outlives-a-newer: a transfer to a paused voter undid a newer one to the sitting leader

**Fixed.** A model that tested `f76ffb45` found it, in 14 runs of 14. [An earlier fix](late-reshape-or-transfer.md) had claimed the case, but its test asked only that the paused voter not lead.

**Cause.** The message that tells a voter to campaign cannot be recalled. The voter read it when it resumed, and deposed the leader.

**Fix.** A leader that is asked to stay, and has tried a transfer in its term, stands again two terms on before it answers. The voter's campaign is then of a past term.
The finder's script showed no move in 30 rounds.

| other ways | why not |
|---|---|
| Stand in the very next term | Tried: the library's leader ignores that request, so the call was never answered |
| Wait until the voter has been heard from | A dead voter would keep the call open for good |

**Test.** `TestATransferThatIsUnderWayUndoesNoneToTheSittingLeader` in `verify/sim/world` now requires the same leader and term as at the answer.

**Cost.** One election, in that case only. The leader might lose it, and the answer then names the winner.

A model that tested this fix measured that election. It follows any failed transfer of the term, even if the target has since restarted, and stops renewals for two syncs: 4.1 s with syncs of 2 s, against 0.2 s before.
In 35 rounds under load the lead never moved after the answer. Once, of five voters, another server won, and the command named it and exited with 0.
It now fails in that case (`TestATransferFailsIfAnotherServerIsElected` in `internal/cli`). It does not try again, since that could undo a newer transfer. The election remains, as [stay-costs-an-election](stay-costs-an-election.md).
