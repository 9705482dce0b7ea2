# One behaviour: no cluster serves at version 8

**The problem.** The build of version 9 also served at version 8, and did there what version 8 had done. Four known ways to lose data existed only there:
a plain move accepted any loss, a drained former primary could win, a late reshape undid a cancel, and a backup had no positions. Each was found by rolling a cluster and stopping short of `cluster upgrade`.
A directory of formats 5 to 8 must still open, and it opens at version 8.

| option | why not, or why |
|---|---|
| Refuse a cluster at version 8, and send its operator to the build in between | Stored data must open whole in every later release |
| Rewrite each directory at start | Servers hold different amounts of the log. The version must change at one entry on all of them |
| Log the upgrade in the interim, before the leader takes office | An upgrade applies only while no reshape is in flight, and a directory may have been stopped inside one. The interim cannot finish a reshape |
| Let the upgrade apply inside a reshape | The build of version 9 would pass over that entry, and the two would then differ |
| **Take office, hold every call back, end the reshape, and log the upgrade** | Chosen. It is one case in the routing of calls, and one step that the leader proposes unasked |

While a cluster is outdated its leader renews leases, answers for the status, and takes a cancel. It expires nothing and chooses nobody.
It raises the cluster to the oldest version that it serves, and no further, so the release before can still take the directories over.
Backups are the exception. They are written at the newest version, since one in the old form would drop the drains and marks that keep a former primary out.

**What went.** The branches for version 8 in the leader, the relay, the votes, the commands and the simulator's model; two fields between servers; and the writer of backup format 5.

**Old clients.** A session's `seen_revision` went too, with the count of revisions that a new leader kept only to judge it, and the router's allowance for a server that tells no clock.
The Go client of f716d47a sends that field only while it has no stamp, and its first registration gives it one.

**How it is tested.** Small directories that each old program wrote are in the tree, and open in every run of the tests. Larger ones were also killed inside a reshape, with a learner and at a joint configuration, and opened whole.
The first archive of format 9 had no floor, because its holder was stopped before it had led. The test showed that by failing, and the recorder now checks that the old program itself keeps the laggard out.

**Rolling from f716d47a.** `rolling-upgrade.yaml` ran at a tenth of its size on three shared cores, with that commit's own lab and nodes. It lost no lease, and the longest wait was 0.32 s. It was not run at full size.
One run between two that passed was void, because the machine's disk filled up. That commit's `hold` kept its leases through the roll and the switch, and restarted on both sides of it. A floor that either build had logged bound the other.

**What stayed, against the first plan.** The old rules were to be gathered in one place. They are about 40 conditions of a line each, inside the commands that they change, and a stored log needs every one.
To move them out would take a second copy of the table's commands. `lease/former.go` lists them, and no leader proposes by them.
