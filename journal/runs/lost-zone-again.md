# The lost zone on 27 machines, again

## The question

This was written down before the cluster was started.

[The lost zone failed six runs of six](thousand-machines.md#the-lost-zone) on 27 machines. Shards were unled for 7.2 s to over 27 s, healthy leases were lost in five runs, and twice the leader never caught up.
That last failure has since been reproduced on one machine, by slowing the leader's loop, and four causes of it have been mended.

**Does that end the collapse with real links, mutual TLS and the state of 2 GB, and how long are shards unled now?** If healthy leases are still lost, whose are they, and why?
One machine cannot say, since its links never fill and its fleet shares the servers' cores.

The smallest cluster that answers this is the same as before: five hosts of eight cores, and 22 machines of four for the fleet, since 14 were too few. One more machine of four cores judges each record while the next run loads.
Hosts differ in speed by a factor of two, so the builds before and after the change run in turn on the same machines, five times after and three times before.
