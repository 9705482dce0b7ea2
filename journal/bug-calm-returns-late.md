# calm-returns-late: after a deep squeeze, calm can return a second late

**Open.** Found by seed 26 of `make squeeze`. No answer was wrong.

**How it shows.** Both followers have a fiftieth of their CPU for 16 s, and come to lead in turn. When the squeeze ends, the one that leads renews but commits nothing for 2 s, and is replaced. Writes are then still refused in a second that should be calm.

**Cause.** Why that leader commits nothing was not traced. The seed passed until gossip began to carry [runs](bug-witness-vouches-for-the-id.md), among other changes that shift every schedule. It is not known whether the fault became more likely.

**Tried.** To take back the last change to what a leader is allowed for disks ([runs-of-terms](bug-runs-of-terms.md)). The seed failed just the same.

**Test.** `TestCalmReturnsInTimeAfterAStarvedFollowerHasLed` in `verify/sim/squeeze` plays that seed. It is expected to break this rule, and must keep every other. `make squeeze` plays the other seeds at the same limits as before.
