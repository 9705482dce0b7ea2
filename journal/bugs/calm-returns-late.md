# calm-returns-late: after a deep squeeze, calm can return a second late

**Open.** Found by seed 26 of `make squeeze`. No answer was wrong.

**How it shows.** Both followers have a fiftieth of their CPU for 16 s, and come to lead in turn. When the squeeze ends, the one that leads renews but answers no write for 3 s, and is replaced. Writes are then still refused in a second that should be calm.

**Cause.** That leader commits at once, but its store is 14 s behind its log, and needs 3 s to catch up. So does the other's. A leader is allowed for the disks of the quickest majority, stores included, and so it stays beside the one server whose store is level.

**Tried.**

- To take back the last change to what a leader is allowed for disks ([runs-of-terms](runs-of-terms.md)). The seed failed just the same.
- To allow a leader for the logs of a majority, and for only the quickest store that is no further behind than its own. The seed passed, but by luck: the server with that store was not elected, and the other two
  took turns every 0.7 s while they caught up. A leader that is deposed for a successor that never comes breaks the argument that elections end, so this was not kept.

**Test.** `TestCalmReturnsInTimeAfterAStarvedFollowerHasLed` in `verify/sim/squeeze` plays that seed, which has passed since [the scheduler](../serving/scheduler.md), and seed 155, which has not. It is expected to break this rule, and must keep every other. `make squeeze` used to leave seed 26 out, and now holds it to every rule.
