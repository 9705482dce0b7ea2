# The hunt for tests that fail by chance

CI had twice refused a change that passed elsewhere, each time in a lane on the real clock. So the newer tests were run again and again for an hour, on eight cores.

Each run had its own namespaces, as a lane has. Three to six loops shared the cores, which were seldom idle. That is more crowded than CI, so the rates below are not CI's.

## What failed

| test | failures | the cause | the cure |
|---|--:|---|---|
| any story of `TestMariaDB` | 3 in 13 | **The product.** [A promotion ended a standby's login](../bugs/mariadb-login-ended-by-promotion.md). This was the second refusal | The standby connects once more |
| PostgreSQL's `…MissesTwoFailovers…` | 1 in 103 | **The product.** [A server that was starting missed its new settings](../bugs/pg-standby-misses-its-settings.md) | The driver signals it when it appears |
| MariaDB's "only a member confirms a write" | 1 in 82 | It asked a standby that had been cut off, before that had noticed | It waits for that. It now also requires that the primary has dropped the standby when `SetQuorum` returns |
| PostgreSQL's `…WhoseWALIsGone…` | 1 in 5 | No WAL is kept there. A checkpoint could strand the confirming standby too, and the next write waited for good | Each checkpoint waits until that standby is in the new file |
| the end of any PostgreSQL test that has just demoted | 1 in 115 | The start command still ran, and made a file while the directory was being deleted | The cleanup waits for it |
| `TestAWatchOfAQuietKeyResumesFromBeforeTheWindow`, under the race detector | 1 in 3 | It wrote 34 values of 1 MiB. Starved servers took over a second for each, and one ran out of the gateway's 5 s | It sends the value once, and then puts with `ignore_value`. The window gets the same events, in half the time |

A test's Redis is now killed together with its children, since one of those could make a file in the same way. That was found by reading, and never seen.

## The runs

None of these failed. Where there was a cure, they are counted from the last one.

| package | plain | under the race detector |
|---|--:|--:|
| `internal/database/mysql` | 250 | 30 |
| `internal/database/postgres`, its acceptance tests | 113 | |
| `internal/database/redis` | 40, and 65 before its change | 27, before its change |
| `internal/network/peerlink` | 300 | 3 |
| `internal/cli/sidecar` | 4 | 38 |
| the other small packages on the real clock | 4 | 3 |
| `client` | 5 | 2 |
| `verify/e2e`, whole | 1 | 1 |
| its acceptance tests | 22 | |
| `…AQuietKey…` alone | | 25 |
| its other tests that are newer than f716d47a | 2 | 3 |
| `verify/lab` | 10 of `Failsafe`, `NodesReplicate` and `FleetInParts` | 1, whole |
| `verify/audit` | 1 | |

## A second round

CI's timed lanes were then run four times on a machine that did nothing else, and **two of the four failed.** The end-to-end tests were also read against the product, for races that a loop would seldom meet.

| test | how it was found | the cause | the cure |
|---|---|---|---|
| `TestALeaseWhoseSponsorsAreAllGone…` | 1 run in 4 | It waited for `tenure health`, and then read the metrics once. Those are a copy that is up to 20 ms old | It waits for the metrics. Four other tests did the same |
| the lab's `TestEachMachinePlaysItsPart`, under the race detector | 1 run in 4 | Each of its four hosts gave its server the machine's first core. One such server needs a quarter of a core | Each host has a different core. Two other tests ran labs side by side on the same cores, and now take turns |
| the lab's `TestFleetInParts` | by reading | It allowed 6 s for starting, which can take 15 | It allows 15. Its faults and limits are as they were |
| `TestTheShardsOfAKilledHoldAreUnled` | by reading | It could kill `hold` in a promotion, whose lease is rightly kept for a minute | It waits until both shards are led |
| two tests of standbys under `hold` | by reading | Each went on when a hook had made its file, before `hold` had seen the hook end | They wait for `hold` |
| two tests of a restored cluster | by reading | An operator's word is refused if it is dated before the revision has been raised | They wait for that. A script can meet the same refusal, which is safe |
| two tests of servers' certificates | by reading | `cluster init` waits only for a leader, and a ban counts only the servers that take part | They wait for all three |

## Wrong guesses

- The put that timed out was first blamed on the server's refusing heavy writes. A log of each try showed no such refusal, only commits that took up to 1.7 s and were sent again.
- Two of the Python stories move a false clock from real threads, and looked as if they could race. Each passed 300 times on two crowded cores, and they are unchanged.

## What is left

- **A hundred runs do not rule out a failure in a hundred.** The audit, the lab and the whole of `verify/e2e` take minutes, and had only a few runs. The power cuts had none.
- PostgreSQL's `Follow` can wait for the holder's next record, when the standby has all the WAL and does not stream yet. That took 22 s beside a primary that wrote nothing. Under `tenure hold` each check writes.
- Three older tests of etcd's interface also send values of 1 MiB, though fewer. None failed.
