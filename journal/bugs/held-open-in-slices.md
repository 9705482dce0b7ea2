# held-open-in-slices: a server that runs in slices keeps calls open for over 2 s

**Open.** A server that is frozen again and again for over 0.1 s, as under a quota with a long period, may keep a call open for 1.5 s and three such freezes. Found by a reviewer who compared the guarantees with the promise.
[Another server's freezes](held-open-beside-a-frozen-voter.md) no longer count.

**Cause.** It is on purpose (`Table.PausedTimeout`). A read or a renewal waits for a slice of each server on its way, and no retry can take its place.

**What has been tried.** Without the allowance, 500 seeds of the simulator and 375 hostile clusters broke no rule. But three servers that were frozen in turn for 1 s or 1.5 s then served a third of their reads, where they now serve all. Up to 750 ms it made no difference.
Nor would it keep the promise, since a server that is frozen when the time is up refuses only when it next runs. So we kept it: a late renewal is worth more than a refusal that is late too.

**Test.** `TestAServerThatRunsInSlicesAnswersInTime` in `verify/sim/hostile`, which is expected to fail.
