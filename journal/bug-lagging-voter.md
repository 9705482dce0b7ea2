# lagging-voter: if the leader is lost beside a voter that lags, nothing is read, written or granted until it has caught up

**Open.** A majority is up and connected, and leases are renewed, but other calls waited for up to 6.6 s. Our own pages had admitted some or all of it, and a reviewer of `e249da6` named it as a broken promise.

**Cause.** A new leader takes office only when it has committed an entry, and that needs the voter to have the whole log ([interim.md](interim.md)). Nothing bounds how far a connected voter may lag.

**What has been tried.** A bound: the leader proposed nothing while a voter that was in touch, and whose disk was quick, lagged by over a second. The wait after the leader's loss was still 2.2 s, and one voter on a bad link then held up
a healthy majority: 53 of 250 hostile clusters broke the same promise, with no leader lost at all. It was not kept.

No bound can keep both. If a voter's link carries less than is written, either the writes wait for it now, or it falls behind without limit, and a log with no holes cannot commit until it has caught up.

It still shows on real servers. A voter was cut off through a flood of 32 KB writes for 3 s, and the leader was then killed. On two shared cores, writes waited about 4 s.

**Test.** `TestWritesGoOnWhenAVoterThatLagsIsNeeded` in `verify/sim/hostile`.
