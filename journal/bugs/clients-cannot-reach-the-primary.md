# clients-cannot-reach-the-primary: a primary that its clients cannot reach stays

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** Drop the packets between the applications and the primary's machine, and no others. Every write fails, and the shard stays healthy beside standbys that the applications can reach.

**Cause.** `hold` checks its database from the same machine, and no client reports to Tenure.

**A cure to try.** Proxies would have to report what they reach. Until then, alert on the proxy's own checks, and move the shard.

**Test.** It has none yet.
