# lossy-leader-stays: calls wait for a lossy leader, and long round trips have relayed writes refused

**Open.** Listed by a model that read what was known of `e5991674`.

**How it shows.** Calls [waited 2 s](routing.md) for a leader that lost a few packets. In the simulator, with round trips of 0.9 s between servers, ten relayed writes of ten were refused.

**Cause.** A lossy leader takes [1 to 2.4 s to replace](slow-servers.md#a-lossy-follower). A relayed write needs two round trips, and the network's delay is not in a call's limit of 1.5 s.

**Test.** `TestMostRelayedWritesSucceedWithRoundTripsNearASecond` in `verify/sim/hostile` is expected to fail. It shows the refusals. The wait for a lossy leader has no test.
