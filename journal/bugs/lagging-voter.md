# lagging-voter: if the leader is lost beside a voter that lags, nothing is read, written or granted until it has caught up

**Partly fixed.** A majority is up and connected, and leases are renewed, but other calls waited for up to 6.6 s. Our own pages had admitted some or all of it, and a reviewer of `e249da6` named it as a broken promise.

**Cause.** A new leader takes office only when it has committed an entry, and that needs the voter to have the whole log ([interim.md](../consensus/interim.md)). Nothing bounds how far a connected voter may lag.

**What has been tried.** A bound: the leader proposed nothing while a voter that was in touch, and whose disk was quick, lagged by over a second. The wait after the leader's loss was still 2.2 s, and one voter on a bad link then held up
a healthy majority: 53 of 250 hostile clusters broke the same promise, with no leader lost at all. It was not kept.

No bound can keep both. If a voter's link carries less than is written, either the writes wait for it now, or it falls behind without limit, and a log with no holes cannot commit until it has caught up.

**What was mended.** The Raft library sends only when it hears from a follower. A page that had been read from the log thus waited for the voter's next answer, and a heartbeat's answer drew only a quarter of it.
A leader that has yet to take office now sends each page as soon as it is read (`Node.SendFrom`). One in office keeps the old pace, so that a voter's return takes no more from its callers than before.

On real servers a voter was cut off through 3 s of writes of 32 KB, as fast as they went, and the leader was then killed. All ran on four cores of a crowded machine.

| the voter's syncs | before, in two runs | after, in one, with about 310 MB to fetch |
|---|---|---|
| not slowed | under 2 s | under 2 s |
| 20 ms | 4.1 s (230 MB) and 5.2 s | 3.0 s |
| 100 ms | 6.4 s (300 MB) and 6.3 s | 5.8 s |

**What is left.** The wait still grows with what was missed. To store 310 MB in what an election leaves of 2 s takes 170 MB/s. With syncs of 100 ms, the window of 24 MB in two syncs allows 120, and each 32 MB of the log's memtable costs several syncs more.
Larger ones would only move the limit to a longer cut, and so would a cap on the rate of writes while a voter is away. A cap on their *sum* would stop a healthy majority whenever one server was down.
The one cure that we can see is a log with holes, in which a voter stores new entries before the old ones. That is no longer Raft, and was not tried.

**Tests.** `TestANeededVoterIsSentTheLogAsFastAsItIsRead` in `verify/sim/hostile` failed before. `TestWritesGoOnWhenAVoterThatLagsIsNeeded` is expected to fail.
