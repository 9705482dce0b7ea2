# runs-of-terms: a sick server was elected again and again beside a slow voter

**Fixed.** Found by the hostile search, in five clusters of some 36,000 seeds from 3,000,000 at `dcd5e6f`. Each had 13 or 14 terms. No data was lost.

**How it showed.** Of three servers, the leader lost large packets or was slow, and another's syncs took about a second. The failing leader took office every 0.4 s or so, in every second term, and was at once accused again.

**Cause.** There were three.

- *The leader outran its successor.* A candidate takes no more of the old term's entries, and asks for votes only when its own is on disk. The leader learnt of its end from that request, and went on proposing until then. The third
  server took those entries, so both had a longer log than the candidate, and only the old leader could be elected.
- *A limit fell on a wait that had been within it.* A leader is allowed the time of the quickest majority. When a quick follower came back from a reboot, the time that work had waited for the slow one was held against the leader
  before the quick one could be sent that work.
- *Quick disks counted that were of no use.* They were those of servers that no entry reached, or that kept rebooting. Every sound leader then failed its turn, the limit doubled, and the ill had long turns too. Three clusters served no write for 40 s.

**Fix.** A leader proposes nothing while it backs another server, or while a majority without it has ceased to follow and one of them can be elected (`Decision.Yield`). It goes on renewing. And a server that has
just failed to lead, or has been in touch for under half a second, counts as no quicker than the slowest follower whose disk has not hung (`Judge.disksFor`).

**Tests.** `TestAFailingLeaderDoesNotOutrunItsSuccessor`, `TestALeaderIsNotDeposedByTheReturnOfAQuickFollower` and the seeds in `TestASickLeaderIsNotElectedAgainAndAgainBesideASlowVoter` and
`TestClustersWithVerySlowDisksComeToServeBesideSickServers`, all in `verify/sim/hostile`.

**Cost.** Writes stop one sync sooner before such an election. A sick leader has half a second more if a quick server returns just then. It is allowed for a slow follower if the quick ones have all lately failed.

**Wrong guesses.** That the sick server won with a quick vote that only it could get: it won by its log. To step down on hearing of a candidate would have stopped renewals a sync sooner. To begin the watch again at every fall of the limit left a
leader with a hung disk in office for good, beside a follower that ran in slices (seed 3716). To begin it again only once did nothing for a server that kept coming back. To yield only on giving a pre-vote was a round trip late on long links (seed 4226).

**A fourth cause.** Two of three servers that are frozen for a second or more at a time went through 13 terms, and served between them (seed 4005765).
That seed came to pass, with 6 terms, when changes elsewhere redrew the world's choices, which was no fix: the same troubles in 200 worlds took 2 to 13 terms, and one broke the limit of 12.

We had blamed the first three pauses, which nobody yet expects. A trace had most of the terms later. The limit on silence allowed for pauses from the fourth, but the limit on work only from the twelfth, so in between
each leader was deposed for waiting for followers that everybody knew to be frozen. That limit now allows for two such pauses from the fourth on (`Health.excuses`).

| terms, in the same 60 worlds | median | most | worlds with 8 or more |
|---|--:|--:|--:|
| before | 5 | 10 | 13 |
| after | 3 | 7 | 0 |

None of the 1,378 worlds that the expected failure searched now has more than 8, which one has. `TestServersThatAreFrozenForSecondsSettleOnALeader` plays 40, and also counts those with 8 terms.
The cost is that a leader which loses its entries has two pauses longer, beside a needed follower that has been paused four to eleven times. To allow that to a silent leader too was a wrong guess: one that was lost after six pauses of 2 s was waited for for 3.1 s.

The third fix also brought a fault, which seed 6037665 showed. A follower whose *store* has hung still votes, and so passed for slow: a leader whose own store had hung then stayed for good, if a sound server had just been accused.
Gossip now says how much of a server's delay is only its store's, and that part makes no follower the slowest (`TestAFollowersHungStoreKeepsNoLeaderForGood`). One whose log has filled up behind its store, or that runs an earlier version, is given up after 5 s. [The evidence](../../docs/evidence/testing.md) has the last large search.

**A fifth cause.** In seed 3300 the only sound server with a full log ran for 36 ms in every 133, so it gossiped once in each slice. Its limit on silence was one and a half pauses, 145 ms, and with the links' jitter its gaps reached 152.
Twice it was accused as a candidate, and the leader on a thin link was elected again. At f716d47a that cluster went 33.6 s without a write, just within its limit, and the digests' bytes in gossip moved it beyond. The limit now has one period of gossip more, and the cluster goes 7.3 s.
The cost is that a lost leader which had paused for over 33 ms is accused up to 50 ms later.
