# old-gossip-takes-a-seat: a leader gave a voter's seat back to a run that had ended, and a bare majority then waited

**Fixed.** Found by the simulator, in one of 1,700 tended runs. It has nothing to do with tending.

**How it showed.** Five voters come back from a power cut. s3 is cut off from the new leader, answers a census, and is seated in the run that this began. The cut is mended just as two other voters lose power.
The three that were left did not serve, and the status said that s3 had yet to get its vote back.

**Cause.** The first envelope from s3 was a relayed call, with no gossip. That put it in touch, and the leader went by its last gossip, which was from before the census. So it proposed a SEAT for the earlier run.
A SEAT counts from when it is in the log, and without s3 there was no majority to commit it or to put it right.

**Fix.** A server's seat is not changed while its last gossip is older than its silence may be (`peers.Outdated`).

**Test.** `TestGossipFromBeforeACutTakesNoSeat`, with the planted bug `old-gossip-takes-a-seat`. With the fix, the run that found it served again after 0.14 s.

**Cost.** After a cut, a seat waits for one round of gossip.

**What is left.** Gossip that is under 100 ms old can still be from before a census. The wrong seat is then put right by the next gossip, unless the other voters fail in that very moment.
