# allowance-keeps-a-sick-leader: the allowance for slow disks kept a leader whose own was much the slowest

**Fixed.** A leader with syncs of 2 s stayed beside followers with 0.3 s, and no write succeeded for 12 s. And a minute after one slow sync at a start, a leader that could not commit stayed for 4.6 s.
Found by a reviewer of `e249da6`.

**Cause.** A leader may keep work waiting for half a second, and four times what the disks of a majority need. The count began again whenever progress was seen, so work could wait for twice that.
And the one sync that is timed at a start filled all nine samples, of which a quiet cluster takes no more.

**Fix.** A leader is judged by the age of its oldest work ([accusations.md](../consensus/accusations.md)). After a time with no write, the newest sample speaks for a disk (`syncTimes.age`). The tests are
`TestALeaderWithSevenTimesTheOthersSyncsIsReplaced` and `TestAQuietClusterForgetsOneSlowSync` in `verify/sim/hostile`. No cost was seen.

**The rest of it.** A leader with syncs of 1.2 s beside followers with 0.3 s was still within the allowance, though its writes took over 2 s. One wait may differ from another by chance, so the factor of four stays. But the *usual* sync
does not, and a leader whose own is more than half a second over twice a majority's now hands over (`Gauge.UsuallySlower`). The test is `TestALeaderWithFourTimesTheOthersSyncsIsReplaced`.

**Wrong guess.** That any quicker voter would do. In the hostile search a slow, sound leader handed over again and again to quick servers behind a bad link. The successor must have kept up for some time, and not have failed lately.
