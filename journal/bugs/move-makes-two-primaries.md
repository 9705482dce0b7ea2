# move-makes-two-primaries: the steps for moving Patroni from etcd passed every check, and two primaries committed

**Fixed.** Found by a model that tested e5991674.

It showed in two ways. The primary's Patroni could not reach Tenure, and Tenure's leader was restarted, so a ttl after the import the copied leader key was still listed. Or a former primary's machine was suspended throughout, and woke to an etcd that was paused for ever.

**The cause.** One step took a ttl's passing for the end of the copied leases, which have no upper bound. And the rules stopped promotions, but did nothing about a node that led already.

**The fix.** [The steps](../../docs/operate/patroni.md#for-each-cluster) were made again, and each ends with something seen. A machine on which it cannot be seen is switched off.

- Every machine is accounted for by the operator's inventory.
- All Patronis are stopped, and etcd is seen to have no lease, before the import. So nothing that Tenure lists is a copy.
- The standbys have `nofailover` until the primary itself says that it is no longer paused. This closes a third way, which was found by reading Patroni: a primary that loses Tenure between the check and the resume still takes the cluster for paused, and never demotes itself.

| option | why not |
|---|---|
| stop PostgreSQL too | It restarts the primary, and a forgotten node would need a fence all the same. |
| resume with only the primary's Patroni running | It then drops its synchronous standby, and its death leaves nobody whom Patroni will promote. |
| leave etcd unpaused, with a leader key that never ends | It should demote a sleeper. But Patroni 3.0.2 can overwrite the leader key as it wakes. |

The first version of the last step had no check. The run in which the primary was suspended just before it ended with two primaries, by that same overwriting. So that step ends with a look at every node too.
After the move a suspended primary is Patroni's own hazard, as it is on etcd.

**The test.** `make failover FLAGS=patroni-move` follows the steps with each of six faults before each step. `make compat` runs it, and CI does not, since it takes twenty minutes on three cores.

**The cost.** Patroni is stopped on every node for at least a ttl, so a load balancer that asks it sends no writes for that long. Each standby's configuration is edited twice.
