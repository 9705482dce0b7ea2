# original-returns: a server that was only frozen voted at once, though a snapshot of its disk had stood in for it

**Fixed** by [runs in the log](../consensus/runs-in-the-log.md), which replaced the partial fix below. Found by a tester who had not written the code. It is a sibling of [witness-vouches-for-the-id](witness-vouches-for-the-id.md).

**How it showed.** The machine of b drops off the network. A snapshot of its volume is started at its address, and acknowledges a write while c is down. Then a and the snapshot go, and the first machine comes back with its process still running.
b and c elected. The write was lost, and two nodes held the shard under one token.

**Cause.** c had a note of the snapshot's run, but b looked at such notes only just after a start. And c replaced the note with whichever run had spoken last.

**Fix** (`lifecycle/runs.go`).

- Raft hears a server only in the run that is noted. So it does not matter whether the original's vote or the news reaches the other end first.
- A note gives way only to a run that has heard it, and asks to replace it. An image that can send but not receive therefore replaces nobody.
- A member that hears of a run which its disk has not had gives way. Its host starts another replica, which recovers as after a reboot, under a run that neither disk has had.
- A note that is [in doubt](witness-vouches-for-the-id.md) keeps the run that it was of.

**Tests.** The story `original_of_a_snapshot_returns`, and `TestAFrozenServerDoesNotTakePartOnceItsSnapshotHasStoodInForIt` with real servers. The simulator's fault *moved and back* now leaves the original running half of the time, and finds the planted bug `original-returns`. The other rules are planted as `replaced-run-is-heard`,
`note-gives-way-unasked` and `original-keeps-its-run`.

An acknowledgement from before a restart no longer counts once the restart is noted. So one case of `sick_leader_abandons_its_tail` now ends with its write in doubt, and `TestALeaderAbandonsNoTermThatItStillLeads` has the rule that it was for.

**Cost.** A rebooted server takes part a round trip later. Gossip has one more field. An original that has given way recovers once more at its next start. So does a server whose disk was rolled back, when it first meets a voter that knew it only from a run that it has lost.

**What is left.** A newcomer that has never heard a voter is [told its run by the old voters](down-during-a-reshape.md) (`TestTwoFrozenRunsOfOneServerLoseNothingInASwap`). If it misses that too, it takes whichever run it meets.
So if the original and the snapshot are *both* left running during such a reshape, and then meet different voters, a write can be lost. `TestTwoFrozenRunsOfOneServerLoseNothingThoughANewcomerMissesTheHandover` is expected to fail. By reading, two runs that recover at the same time, each behind its own partition, are not told apart either.

**Tried.** To have a member give way to such a newcomer too. That cured it. But a firewall that kept one server from hearing another then took a sound voter out just past the point of no return (`reshape_behind_a_firewall`), which would stop a cluster in the
ordinary replacement of a dead server. It was not kept.

**Wrong guess.** That the original could go back to its own run once it had caught up. The snapshot's disk has had that run too, and would not know that it had been replaced in its turn.
