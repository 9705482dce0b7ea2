# untraced-reports: some reports have no known cause

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** [A page](../proof/untraced-reports.md) lists what testers saw once, such as a shard that stayed vacant for 12.8 s. Other pages have more:

- In [the audit](../proof/promises-checked.md), an unrenewed lease lasted 0.1 s too long, and a renewal in a reshape waited 260 ms where 250 are allowed.
- [A failover of 450,000 shards](../serving/own-way.md) took 17 s on crowded cores, and the cause of 1,207 lapses in another is only inferred.
- Leaders changed with no fault [on real machines](../runs/thousand-machines.md).
- [Eight of 100,000 simulated seeds](../consensus/slow-servers.md) failed, and [older suspicions](../proof/suspicions.md) include a freeze of 42 s.

**Cause.** None is known.

**A cure to try.** Repeat each with a control, and keep the logs.

**Test.** It has none yet.
