# untaken-grant: a shard was unled for a ttl after a squeeze, under a token that its node knew

**Fixed.** A node releases a grant that came too late to use, if the acquire that should renew it gets no answer. Found by the simulated squeezes.

One squeeze in some hundreds left shards unled for 4 s after calm had returned. Their accepts had been answered late, so their nodes asked again with an acquire,
which was given up after a ttl. Each node then forgot a token that it had been told, and a new leader waited the lease out.

It first showed when bids were dated, and was taken for an effect of that, and then of the new count of lateness. Dating had only changed the run's course.

The story `untaken_grant` shows it. It cost a release for each such shard.
