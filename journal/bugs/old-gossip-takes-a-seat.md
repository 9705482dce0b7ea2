# old-gossip-takes-a-seat: a leader gave a voter's seat back to a run that had ended, and a bare majority then waited

**Fixed.** Found by the simulator, in one of 1,700 tended runs. It has nothing to do with tending.

**How it showed.** Five voters come back from a power cut. s3 is cut off from the new leader, answers a census, and is seated in the run that this began. The cut is mended just as two other voters lose power.
The three that were left did not serve, and the status said that s3 had yet to get its vote back.

**Cause.** The first envelope from s3 was a relayed call, with no gossip. That put it in touch, and the leader went by its last gossip, which was from before the census. So it proposed a SEAT for the earlier run.
A SEAT counts from when it is in the log, and without s3 there was no majority to commit it or to put it right.

**Fix.** A server's seat is not changed while its last gossip is older than its silence may be (`peers.Outdated`).

**Test.** `TestGossipFromBeforeACutTakesNoSeat`, with the planted bug `old-gossip-takes-a-seat`. With the fix, the run that found it served again after 0.14 s.

**Cost.** After a cut, a seat waits for one round of gossip.

## Gossip that is young, and outdated all the same

About one usual seed in 10,000 still ended with no leader after a census, at 0.7 CPU-seconds a seed. `TestEveryCensusEndsInALeader` in `verify/sim` plays only reboots, with faults aimed at each step of a census, and costs a twentieth of that.
It failed 6 of its first 80,000 seeds. In all of them a server acted on gossip from before the census, that was under 100 ms old.

| seeds | what happened | fix | story; planted bug |
|---|---|---|---|
| 4 | The leader had a server's answer only by way of another. It seated the new run, and at once gave the seat back to the run that had answered | A run that is known to have answered is never seated | `answerer_keeps_its_seat`; `ended-run-is-seated` |
| 2 | A server got the SEAT before any gossip. By what it had last heard, the others had no seats and wanted a census, so it opened one and lost its own. It did so after every SEAT that it was given | A wish for a census counts only if it was heard after the last SEAT in the log | `old_wish_opens_no_census`; `old-wish-opens-a-census` |

One of the last two came by way of [the rule that repeats a census](leader-crosses-its-seat.md#an-answer-that-came-after-the-seat). The second fix can put a census off by one round of gossip.

The slowest seeds that passed had another cause. A leader's log hung, and one follower held out against the other, which it had seen flap. The hung leader had counted towards a majority that does not flap, though it could not vote.
Both backed themselves, and service took up to 1.9 s. It no longer counts. The story is `flapping_voter_is_needed`.

With those fixes one of the next 30,000 seeds failed, and not for its census. A voter's disk hung before another was seated, so it did not count that one when it asked whether a majority was quicker. When the leader's hung too,
it took itself for merely slow, and the leader was allowed as long as it had waited. It now also compares itself with any voter that has applied more. The story is `hung_voter_knows_old_seats`.

One of another 30,000 failed like the very first. A cut was mended, and its first envelope had no gossip. The receiver took that server for one that could answer, and opened a census which cost both their seats.
The next gossip would have told it that its own had committed. A server whose gossip is outdated is no longer expected to answer. The story is `old_gossip_opens_no_census`. The next 30,000 seeds all passed.

**What is left.** Gossip that is sent before a census and arrives after its SEAT still counts as a wish.
