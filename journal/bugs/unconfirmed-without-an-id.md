# unconfirmed-without-an-id: on very slow disks a write with no request id may never be confirmed

**Partly fixed.** While commits take over 1.8 s, a registration or a write with no request id is answered `OUTCOME_UNKNOWN`, and so could every retry be, though each took effect. A caller that keeps to the hint is now confirmed. One that stays away for longer than a commit cannot be.
Found by the hostile search.

**Cause.** It is the price of [held-open-on-slow-disks](held-open-on-slow-disks.md), before which the caller was kept waiting until the commit. An answer is due in 2 s, so the outcome can reach only a later request, and without an id that may be a new wish.
It takes the first one's place only until that is applied, so it must be waiting when the commit comes. Three things kept a caller that retried as it was told from ever being there.

1. Only the leader's own callers could take a place. A session at a follower was never confirmed.
2. Disks and scripts are both regular. With syncs of 2.5 s and HTTP's hint of a second, every commit fell in the caller's pause.
3. A voter that had been frozen acknowledged the entry before it confirmed the leader, and an outcome that came without that confirmation was thrown away.

**Fix.** The leader keeps the places of relayed calls that have no id too (`Table.keeps`). And once a commit has found nobody waiting, it puts the next equal request off by a random time of up to 1.4 s (`Table.stagger`), so each round has a fair chance. An outcome waits for its confirmation (`Table.awaitConfirmation`).

**Test.** `TestACallWithNoRequestIDIsConfirmedIfItsCallerKeepsToTheHint` in `verify/sim/hostile`, and the story `frozen_voter_beside_a_hung_disk`.

**Cost.** Up to 1.4 s more for such a request, only on such disks. It may still take effect several times before it is confirmed.

**Why the rest cannot be.** A request that arrives when no equal one is on its way needs a commit of its own, which takes longer than it may be kept waiting. So it is kept waiting, or is given an outcome that is older than itself.

| option | why not |
|---|---|
| keep it open until the commit | that is held-open-on-slow-disks. A refusal in 2 s is promised, and can be given |
| give it an equal one's outcome | it loses a write: the planted bug `old-outcome-for-a-new-write` |
| the same, only if that is still in force | its revision is one that others have seen pass. A write with that `if_revision`, decided before it, would succeed after it, and a delayed registration with a later date would supersede it |

`TestACallWithNoRequestIDIsConfirmedOnSlowDisks`, whose caller comes every 10 s, is expected to fail.
