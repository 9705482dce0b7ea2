# longer-limit-revives: each doubling of the limit on silence brought a dead server back to life

**Fixed.** Found by the simulator.

**How it showed.** One simulated cluster in about 10,000 had no leader 2 s after a majority was healed. Its servers accused the same cut-off leader three times running, and their limit went from 200 ms to 3.2 s.

**The cause.** A server is there while its silence is within the limit. An accusation doubled the limit, so the accused was there again, was backed again, and was accused again.

**The fix.** A server that is beyond the limit when that is raised stays given up until it speaks (`Table.SetDoublings`).

**A sibling.** The bench for the accused also grew with that limit, so the only server that could be elected sat out 1.6 s. It now ends soon after the last follower has left the leader.

**Tests.** `TestALongerLimitBringsNoSilentServerBackToLife` and `TestNobodyIsBenchedForLongOnceAllHaveComeForward`.

**Cost.** None.
