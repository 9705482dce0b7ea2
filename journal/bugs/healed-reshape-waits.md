# healed-reshape-waits: after power cuts in a reshape, a census waited for ever for an entry that only a newcomer had

**Fixed.** Found by the simulator, outside the seeds that CI plays: `tenure-lab sim --seed 27859` at `84cfada7`. No data was lost.

**How it showed.** Several servers lost power while a reshape was entering its joint configuration. All twelve came back, and four had no seat and waited for s12, which was up.

**Cause.** The first leader proposed the `ENTER`, and was lost. The second was elected without it, and lost power when its own first entry had reached only s12, a learner. The rebooted voters then got the `ENTER` as a tail.
So their census had to ask the newcomers, and could close only at a log that had all that the answers had. That was the log of s12 alone. A learner cannot stand, and a tail replaces no entry, so only `accept-risk` would have ended the wait.

**Fix.** A newcomer must still answer, since it may have led, but its entries of a later term are not waited for (`Census.strayed`). A server has at most one configuration that it has not applied.
So the first commit that it lacks was made by its own configuration or by the joint one, and either needs a majority of the voters that it knows. All of those have answered.

That argument would excuse any entry of a newcomer's. The rule is narrower, in case more disks are old than is assumed: entries of the same term are still awaited, since they can be passed on, and so is any that the newcomer says it has applied.

| other ways | why not |
|---|---|
| Let seated voters take tails too | It would have served in this seed, if s12's tail had come first. After a power cut of all, every voter has the `ENTER` |
| Let a tail replace entries | A voter may have acknowledged them in a later term than the tail's |

**Tests.** The story `census_beside_a_newcomers_lone_entry`, with the planted bug `census-waits-for-a-newcomers-entry`. The model in `verify/models/restarts` has the rule, without the exception for applied entries.

**Cost.** None is known.
