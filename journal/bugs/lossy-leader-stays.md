# lossy-leader-stays: calls wait for a lossy leader, and long round trips have relayed writes refused

**Partly fixed.** Listed by a model that read what was known of `e5991674`.

**How it shows.** Calls [waited 2 s](../serving/routing.md) for a leader that lost a few packets. In the simulator, with round trips of 0.9 s between servers, ten relayed writes of ten were refused.

**Cause.** A lossy leader takes [1 to 2.4 s to replace](../consensus/slow-servers.md#a-lossy-follower). A relayed write needs two round trips, and the network's delay was not in a call's limit of 1.5 s.

So each retry began again, and none was ever confirmed.

**Fix.** A call's limit goes by the time of a commit with its round trip (`UnqueuedCommit`), which a leader already measured and now tells its followers. The call goes on, as it does on slow disks.
With round trips of 0.9 s, six writes of ten now succeed at once, and all by one retry. Nothing changes while disks and distance together take under half a second.

**Test.** `TestARelayedWriteSucceedsByOneRetryWithRoundTripsNearASecond` in `verify/sim/hostile`. All twenty of its writes fail without the fix.

**What is left.** A caller is refused after 1.8 s, so that it hears within 2. A write that needs between the two takes a retry. `TestMostRelayedWritesSucceedWithRoundTripsNearASecond` is expected to fail;
its round trips are now 0.95 s, since 0.9 s is just on that edge. Nothing was tried against the wait for a lossy leader, which has no test.
