# own-pause-taken-for-slowness: a node that had been paused waited for a dead server for up to 10 s

**Fixed.** A node was paused for 3 s, during which every server was replaced. It then sent all its calls to one that was switched off, for over 6 s. Found by the simulator, in seed 1301127 of `4c63972`.

**Cause.** The answers that had waited in its socket were timed from their sending, so the session seemed to have a round trip of 3 s. Slowness that lasts is believed after two answers, and every limit for that session, and for dialing another, grew with it.
The reshape had no part: it is enough that the server dies.

**Fix.** A node knows when it asked to be woken. If it runs over 250 ms later than that, no call that was sent before is timed (`Router.noticePause`).

**Test.** `TestANodeDoesNotTakeItsOwnPauseForASlowServer` in `verify/sim/world`.

**Cost.** A node that is always frozen for that long no longer counts it in its round trips, and so tries its other session more often.
