# runs-of-terms: a sick server was elected again and again beside a slow voter

**Partly fixed.** Found by the hostile search, in five clusters of some 36,000 seeds from 3,000,000 at `dcd5e6f`. Each had 13 or 14 terms. No data was lost.

**How it showed.** Of three servers, the leader lost large packets or was slow, and another's syncs took about a second. The failing leader took office every 0.4 s or so, in every second term, and was at once accused again.

**Cause.** There were two.

- *The leader outran its successor.* A candidate takes no more of the old term's entries, and asks for votes only when its own is on disk. The leader learnt of its end from that request, and went on proposing until then. The third
  server took those entries, so both had a longer log than the candidate, and only the old leader could be elected.
- *A limit fell on a wait that had been within it.* A leader is allowed the time of the quickest majority. When a quick follower came back from a reboot, the time that work had waited for the slow one was held against the leader
  before the quick one could be sent that work.

**Fix.** A leader proposes nothing while it backs another server, or while a majority without it has ceased to follow and one of them can be elected (`Decision.Yield`). It goes on renewing. And the watch on a leader begins again,
once in each wait, when a quick disk comes into touch (`Judge.excuse`).

**Tests.** `TestAFailingLeaderDoesNotOutrunItsSuccessor`, `TestALeaderIsNotDeposedByTheReturnOfAQuickFollower` and the seeds in `TestASickLeaderIsNotElectedAgainAndAgainBesideASlowVoter`, all in `verify/sim/hostile`.

**Cost.** Writes stop one sync sooner before such an election. A sick leader has half a second more if a quick server returns just then.

**Wrong guesses.** That the sick server won with a quick vote that only it could get: it won by its log. To step down on hearing of a candidate would have stopped renewals a sync sooner. To begin the watch again at every fall of the limit left a
leader with a hung disk in office for good, beside a follower that ran in slices (seed 3716). To yield only on giving a pre-vote was a round trip late on long links (seed 4226).

**What is left.** On 16,000 new seeds from 4,000,000, 12 of 22,000 clusters broke a rule, against 9 before these fixes. Eight are the same in both, so the fixes have cured the seeds that they were aimed at, and have not lowered the rate.

| seeds | what broke |
|---|---|
| 4000036, 4003420, 4007025, 4007860, 4009072, 4009084 | no write for 2.0 to 2.1 s in a zoned cluster, as with [sick leaders in a row](bug-sick-leaders-in-a-row.md); not traced |
| 4005765, 4007577, 4011402 | 13 to 33 terms, with slow servers; not traced |
| 4008117, 4012665, 4014713 | no write for 40 to 47 s, beside a needed voter whose syncs take over 2.2 s. In the last two the ill lose only their entries, and patience had doubled to 8 s or more; not traced further |

The search stops at the broken rule, so it has not been shown that these come to serve. `TestClustersWithVerySlowDisksComeToServeBesideSickServers` keeps two of them, and is expected to fail.
