# census-asks-an-ended-run: a census asked a run that had ended, and a whole majority then waited for a dead server

**Fixed.** Found by the simulator: `tenure-lab sim --seed 15923` at `6091f358`. No data was lost.

**How it showed.** The leader, s1, woke from a pause while s4 needed a seat, and s4 then died. s1 and s2 had forgotten nothing, and waited for s4.

**Cause.** The last that s1 read of s2 was gossip from before a reboot, seconds earlier. So it opened a census, and asked that run. The next census had the answer of s2's seated run, but the heir of s1
remembered that another run of s2 had been asked. That looks like a copy which may have been counted, so the two were no majority.

**Fix.** A leader already gave no seat to a replica that it heard again after its successor, until it had gone on being heard (`Peer.Belated`). A census now keeps the same rule.

**Test.** `TestACensusAsksNoRunThatWasHeardOnlyInOldGossip` in `internal/core/replica`.

**Cost.** A census that needs an original which has been thawed, after its copy had run, opens half a second later.

## A replica that was never met

`tenure-lab sim --seed 9787` at `21fd8fb1` had the same wait. The old gossip was from a replica that had ended before the server which read it began, so that one took it for the newest.
Such gossip names an earlier replica of its reader, and now counts as belated for that. `TestGossipForAnEarlierReplicaOfOursIsNoRestart` in `internal/core/replica/peers` shows it. Gossip that names none still passes for a restart.
