# move-promotes-by-an-old-copy: the advice for a primary that dies in a move lost committed rows

**Fixed.** Found by a model that tested e5991674.

In strict synchronous mode the synchronous standby went down just after the import, and the primary committed with the other. The primary died, the first standby returned, and it was promoted. Over 100 rows were lost.

**The cause.** The page took a paused cluster's keys to be still. A paused Patroni goes on writing `/sync`, `/status` and `/failsafe`.

**The fix.** The import comes after every Patroni has stopped, been pointed away from etcd, and been seen to hold no lease there. Only Patroni changes the synchronous standby, so the copy stays true.
To advise a second import with `--overwrite` would have cured this case, but not one in which the primary had already used Tenure. Going back has the same trap in reverse, and the page now says where to finish.
In one run the primary died in the two seconds in which Patroni was changing its synchronous standby, and Patroni rightly promoted nobody. The step that starts Patroni now ends only when one is listed.
[move-makes-two-primaries](move-makes-two-primaries.md) has the other steps.

**The test.** The fault `standby-then-primary` of `make failover FLAGS=patroni-move`.

**The cost.** If the synchronous standby dies while Patroni is stopped, commits wait until the primary's Patroni runs again.
