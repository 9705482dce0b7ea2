# Reports that have not been traced

None of these has a known cause or a test.

## Flagged by a checker of clients' records

A model that tested 41cb1156 made three runs of about 100 s, with no control.

- A shard stayed vacant for 6.6 to 12.8 s beside a sound majority, in every run. The guess is that the rig gave a random position at each reading. It did not recur with equal positions.

That checker also flagged replicas that won though they were behind, in 43 cases. A model that tested 671975ec traced those to the rig. It had moved vacant shards without giving `accept_loss`, which accepts the loss, and the further replica's position never moved, so it stayed doubted.

A model that tested 671975ec saw each of these once.

- At version 8, a restarted server listed a lease as having ended `REVOKED`, though no operator had revoked it.
- With slow disks and faulty links, on a very busy machine, leases of 1 s lapsed and a write took 2.25 s.

On very crowded cores, one Go node's writes [waited 2.5 s in the audit](promises-checked.md#the-runs), 1.5 s of it after a stuck leader had been replaced.

## From reading

If `--pids` names only a wrapper, as after `flock FILE mydb & echo $! >pid`, `hold` takes that for the database, and the kernel would kill only the wrapper. That breaks an assumption, but `hold` might refuse it.

## Censuses

With accepted risk, and two servers that cannot hear each other, [one wait of 5 to 8 s](../bugs/rival-censuses-race.md) has no known cause. See [census-waits](../bugs/census-waits.md).
