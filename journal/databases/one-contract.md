# One contract for every driver

**The problem.** Model testers found about fifty bugs in the three drivers in an hour each, and few needed a fault. A driver checked its settings and the data's name once, each in its own way, over another connection than the one that acted. A check that failed, or never ran, passed for one that had succeeded. A guard that one driver had was missing from the other two.

**The decision.** A driver observes, and one pure function judges: `Terms.Admit` in `internal/database/judge.go`. An observation says whose the data is, how far it reaches, whether it has forked, and which setting is wrong. The zero observation knows nothing, and is admitted for nothing.
A driver makes one over the connection that acts, before each demotion, reading, promotion and following. The sidecar makes one at each start, reload and reading, after each following, and every second and a half.

| option | outcome |
|---|---|
| Mend each driver's `Verify` | Not tried. It is how the bugs of the deleted PostgreSQL example came back. |
| The sidecar observes, and then calls the driver | That is what was there. A server that is loading, or restarts between the two, is acted on unjudged. |
| Pass a judgment to each method | It changes every signature, and a demotion needs one as much as a promotion does. |
| **Give the driver a guard when it is opened** | The signatures stay, and a driver's own tests use the bare terms as their guard. |
| The guard notices a fall in every observation that it is shown | Rejected before it ran. Observations overlap, and a false restart in a failover makes the shard wait. Only the sidecar's own looks are compared, each with the floor from before it began. |

**A fork answers as a lost disk.** If it declined, a shard of three would wait for an operator even when its primary came back whole, since a restarted primary needs all members to answer. If it gave its position, it could elect a laggard. So it reports a restart, stands as unfit, and answers as empty.

**A check has four outcomes.** A busy database is given `--check-time`, a failing one three tries, and an unsafe one is killed at once and gives no last position.

**Hooks are outside it.** They can say only a position, so the rules that bind them too are the cluster's.

**What it cost.** A reading has one more look at the database, and a standby at rest is looked at four times as often, within the same ten rounds a second for a machine. `/replica` answers from a look that is under a tenth of a second old, where each request made its own.
