# ttl-too-short: a ttl of 500 ms was accepted, and could not be kept

**Fixed.** It lapsed in six storms of seven, and always if the leader's loop was stuck. Found by the lab's storms. It was a part of [full-size-waits](full-size-waits.md).

**Cause.** A leader that finishes nothing is replaced after half a second, which was the whole of that ttl. A shorter limit would depose leaders that are merely busy.

**Fix.** The shortest ttl is 1 s, which has room for a heartbeat interval, that half second and an election. The simulator and the stories still use 500 ms (`world.MinTTL`), in which more leases end in the midst of a fault.

**Test.** `TestTheShortestLeaseOutlastsAStuckLeader` in `verify/sim/world`.

**Cost.** A node that asks for less is refused as `INVALID`, and `Join` fails. A lease that was granted with less goes on. A margin comes out of the same second, so one of over about 300 ms needs a longer ttl.
