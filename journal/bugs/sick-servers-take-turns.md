# sick-servers-take-turns: two sick servers of five handed the lead to each other

**Fixed.** The leader and one follower lost the large packets between them and the rest. Each was elected in the other's place, with twice the time, and no write succeeded for up to 28 s. Found by a reviewer of `e249da6`.

**Cause.** The two had each other's entries, so either was electable as soon as one sound server had accused the leader. A sound one was electable only when all had. So the sick one won the race, though it was last in turn.

**Fix.** A server that has been accused is benched for a fifth of the patience after each accusation, all judge a leader by the one figure that it reports, and no limit doubles until more leaders have failed than may be ill.
[accusations.md](../consensus/accusations.md) has the options and the wrong guesses.

**Tests.** `TestTwoSickServersGiveWayToASoundOne` and `TestSickLeadersInARowCostLittleTime` in `verify/sim/hostile`, `TestAnAccusedServerWaitsForOthersToComeForward`, and the planted bug `accused-not-benched`.
On real servers, none of 20 clusters now went without a write for over 1.1 s, where 14 of 40 had for over 2 s.

**Cost.** A server that has been accused, and is the only one that can lead, waits 100 ms longer to be elected again. A hand-over that keeps failing is tried a little more often: 4 times in 30 s, where it was 3.
