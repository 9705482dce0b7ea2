# runs-of-terms: a sick server is elected again and again beside a slow voter

**Open, and no fix has been tried.** Found by the hostile search, from seed 3,000,000 at `dcd5e6f`. That run was meant for 100,000 seeds, and was stopped after some 36,000. Five clusters had 13 or 14 terms, and two had
[sick leaders in a row](bug-sick-leaders-in-a-row.md). No data is lost. The search stops at the broken rule, so how long such a run would go on is not known.

**How it shows.** Of three servers, the leader loses its large packets, and one sound voter's syncs take 1.5 to 1.9 s. In seeds 3009107 and 3030038 the sick server takes office every 0.4 s or so, and is at once accused again.

**The cause, as far as the traces show.** The other sound server needs the slow one's vote, which takes a sync. Before that has come, the sick server takes its turn, and wins with the quick vote that only it can get.

In seed 3031643 a server in a crash loop is elected instead, whenever it has caught up. Seeds 3013248 and 3035722 were not traced.

**The test.** `TestASickLeaderIsNotElectedAgainAndAgainBesideASlowVoter` in `verify/sim/hostile`.
