# rare-histories-lose-writes: three more ways in which a grant passes a live replica's writes

**Fixed** by [epochs and quorums](../leases/epochs-and-quorums.md). No rise ends a mark, and a replica that has had its tries is passed over only within a bound. The rest of this page is from before that.

Found by [the search of histories](../leases/floors-and-doubts.md) at `41cb1156`, and not yet shown on real processes. With fresh readings, 4,000 seeds made 27,507 grants and reported five losses. With stale readings the search was stopped some way past seed 1090, and had reported four.

| seeds | readings | cause |
|---|---|---|
| 397, 1090; 1963, 2980 | stale; fresh | The furthest replica had three failures against it, and so had had its tries. The [manual](../../docs/operate/choosing.md#candidates-that-fail) gives that rule, but a crash counts even if the holder had led. In 1090 the winner was a fork |
| 907 | stale | **Fixed.** A sound replica stalled ahead of the holder's old reading. A laggard was just at the floor, which `disowned` took for the last holder's word. But that floor was an earlier holder's: it stays for a minute if the next does not tell of its promotion |
| 3799 | fresh | A fork was replaying its own log, and its doubt had ended by the handover, 0.4 s after its return. It replayed at about the holder's pace, and so twice reached where the holder had been, as one does that follows |
| 158; 2287 | stale; fresh | [forks-end-level](forks-end-level.md) |
| 2107 | fresh | No loss. The search rebuilds a replica and keeps what it had to replay, so its position wraps below zero |

**Fix of seed 907.** The log marks a floor that a later holder may have outlived, and such a floor condemns nobody. `TestAnEarlierHoldersFloorCondemnsNobody` shows it. In 1,200 stale runs the losses went from 4 to 3, and the needless waits from 1,385 to 1,390.

**What to do about the rest.** Set a `max_lag`, and begin positions with an epoch. No fix has been built. For the first row, a death might count only if the holder had yet to lead. But a primary that dies two seconds into every reign would then never be replaced, which the manual promises and `TestNodesThatCrashAndAreRestartedDoNotTakeTurnsForEver` requires.

**Test.** `TestRareHistoriesLoseNoWrites` in `internal/core/placement` plays seeds 397 and 3799, and is expected to fail.
