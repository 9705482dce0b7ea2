# Known issues

This is the list as it stood at `404742ec`, kept for its figures and conditions. [The manual](../../README.md#known-issues) has the present list.

These bugs are open, worst first. A name that is a link leads to the cause, and to what has been tried. An entry that names no test has none yet.
A named test is [expected to fail](../../verify/known/known.go): `TENURE_KNOWN=fail go test -run NAME ./FOLDER` shows the bug, with `-tags acceptance` if the name has that word.
CI runs those tests, except the ones that say `make known`, and skips those of full disks where it may not mount one. It fails if a bug no longer shows, unless the test depends on chance and is marked `Sometimes`.

Limits are not listed here. The manual says [what too little machine costs](../../docs/operate/sizing.md), [when a majority waits for an operator](../../docs/design/restarts.md#what-waits-for-an-operator), and [what is not promised](../../docs/guarantees.md#what-is-not-promised).

## Lost data, two holders or a wrong answer

- **[redis-image-of-the-last-mark](../bugs/redis-image-of-the-last-mark.md).** A Redis primary that comes back before its failover, on an image of its disk from its last half second of writes, wins without the rest of those. Let the failover end before you start a restored server. `TestAPrimaryOnAnImageOfItsLastMarkIsBehindItsStandbys` in `internal/database/redis`.

Data can also be lost, or two nodes lead, if [an assumption](../../docs/guarantees.md#what-they-assume) is broken. These are the usual ways:

- A clock runs over 1% off, which chrony's default allows; or a node's machine is paused unseen, or duplicated while it runs.
- A node's work outlasts its margin, or the process that it was said to die with; or a promotion that was handed on outlasts `--promote-time`.
- `hold` and its watchdog both die or freeze, and `--fenced` was untrue, or the kernel cannot kill what `--pids` names.
- Most disks are old or damaged at once, a volume is rolled back under a running server, or a server is resumed from an image of its memory and the hypervisor does not say so.
- A caller retries a write that has no request id.
- A replica holds a token of another shard or cluster, or numbers that can fork are called ordered; or a promote hook does not [check the offered position](../../docs/use/hold.md#positions), and its database restarts unseen.
- An operator's word is untrue: `accept-risk` or `--restart=majority` beside an old disk, `vouch` for an earlier copy, `accept-loss --leases-ended` too soon, or a restore while an old server runs. A restore or `recover` loses whatever its file lacks.

## One team reaches or stops another

- **[dead-nodes-use-the-limits](../bugs/dead-nodes-use-the-limits.md).** Thirty-two live nodes can fill the table of shards for all teams. `TestOneTeamsLiveNodesLeaveRoomForAnothers` in `internal/core/registry`.
- **[shares-add-up](../bugs/shares-add-up.md).** Each certificate leaves room for others, but many together can use it up: about six for etcd's keyspace, fifteen for failovers on full disks, and a dozen for writes. `TestManyTeamsTogetherLeaveRoomForAnothersKey` in `internal/core/keyspace`.
- **nodes-believe-a-banned-server.** Only the other servers refuse a server's banned certificate. Nodes, commands and spares still believe it.
- **backups-need-a-key.** A backup is neither encrypted nor signed unless you give `--backup-key`.
- **[stranger-delays-handshakes](../bugs/stranger-delays-handshakes.md).** Anybody who reaches a port can delay its new connections. `TestAStrangersHandshakesDelayNoOtherAddress` in `internal/server/callers`.

## Service stops, though enough is healthy

- **leader-stays-behind.** A leader that falls far behind in the large fleet's failover [may not catch up](../runs/thousand-machines.md#the-lost-zone), and stays in office. In two runs of six on real machines, shards were still unled after 27 s. It is untraced.
- **slow-at-full-size.** With 2 million shards, a restart of the whole fleet or an orderly stop of a zone leaves shards unled for about 20 s, and a zone's drain takes over a minute. Meanwhile some writes are given up. Drain a zone before you stop it. [The journal](../leases/mass-events.md#what-is-left) has the causes.
- **busy-node-misses-a-notice.** A notice that is lost is not sent again while its node has an acquire in the log, so a node that never stops acquiring could keep a shard waiting. This is from reading the code.
- **untraced-reports.** [A few reports](untraced-reports.md), such as of a shard that stayed unled and of a wrong reason for a lease's end, have not been traced.
- **[election-forgets-failed-tokens](../bugs/election-forgets-failed-tokens.md).** If Tenure's leader changes while a replica keeps storing its token and failing, a `max_lag` does not let another be tried. Stop that node. `TestTheTokensOfFailedPromotionsKeepNobodyOutAfterAnElection` in `internal/core/placement`.
- **[old-pauses-keep-a-leader](../bugs/old-pauses-keep-a-leader.md).** While a follower that is needed is paused again and again for seconds, and until its next pause is overdue, a leader that loses its entries stays for up to eight times such a pause. If all were paused, a leader that is lost, or whose disk hangs, is waited for too. Stop that leader, or restart the paused server. `TestPausesThatMayGoOnKeepNoLeaderThatLosesItsEntries` in `verify/sim/hostile`.
- **[short-gap-hides-freezes](../bugs/short-gap-hides-freezes.md).** Two needed servers that are frozen in turn may elect nobody for as long as their machines also stall for 0.4 s every ten seconds or so. `TestALongerGapBetweenFreezesDoesNotHideThem` in `internal/core/replica/latency`.
- **censuses-pause.** After several reboots beside a hung disk, a sound majority [went 5 to 8 s without a leader](../bugs/rival-censuses-race.md), which is untraced. With accepted risk, two servers that cannot hear each other can [delay an election](../bugs/unnamed-waits.md#a-longer-log-that-had-been-given-up) too.
- **[patience-outlasts-its-cause](../bugs/patience-outlasts-its-cause.md).** A leader that ceases to commit within seconds of a long run of failed elections is given as long as that run lasted, if no process, disk or probe showed the cause of either. Stop it. `TestALeaderThatLosesOnlyItsEntriesIsReplacedInTimeAfterAllHaveLostThem` in `verify/sim/hostile`.
- **[pg-locked-catalog](../bugs/pg-locked-catalog.md).** If a PostgreSQL primary dies while it has a catalog or the token's table locked, as in `VACUUM FULL`, no standby gives a position. `TestAcceptanceAStandbyIsReadThoughTheDeadPrimaryHadALock` in `internal/database/postgres`.
- **[mariadb-needs-a-rebuild](../bugs/mariadb-needs-a-rebuild.md).** A MariaDB that is killed in its promotion can need a rebuild, and no hook for that is shipped. `TestMariaDB` in `internal/database/mysql`.
- **[first-start-stalls](../bugs/first-start-stalls.md).** On narrow links the first start of 20,000 nodes stalled for 36 s. It is untraced.

## Healthy nodes lose leases, or a request takes over 2 s

- **[squeezes-lose-leases](../bugs/squeezes-lose-leases.md).** Leases can lapse while the leader has the CPU for only ten heartbeats from each node in a ttl, above all if they are renewed by name and it is then lost. Servers with a sixteenth of a core have lost leases of 3 s with no election. Such a server may also keep a heartbeat for over 2 s. Give servers cores of their own, and keep the default ttl. `TestStarvedServersThatLoseTheirLeaderLoseNoLease` in `verify/sim/squeeze`.
- **[starved-hold](../bugs/starved-hold.md).** Hundreds of databases that start or copy at once on too few cores can starve `hold`. All its leases then lapse and its primaries are killed, again and again. Give the machine more cores, or fewer databases. `TestHundredsOfDatabasesSettleOnTwoCores` in `verify/databases`, by `make known`.
- **[full-links-lose-leases](../bugs/full-links-lose-leases.md).** If a failover needs far more packets than the servers' links pass, healthy leases lapse. Two links of 55,000 a second were too few for 20,000 nodes and 5,000 routers. Run five servers, and [size their links](../../docs/operate/sizing.md). Its test has yet to reach the failover: `TestLeasesOutliveLinksThatAreTooNarrowForAFailover` in `verify/e2e`, by `make known`.
- **[stuttering-majority](../bugs/stuttering-majority.md).** If the majority needs a link that keeps stalling for over a second, as TCP does when it loses 30% of its packets, writes stop and leases can lapse. Replace a server with such a link before another fails, or run five. `TestLeasesOutliveANeededLinkThatStallsForSeconds` in `verify/sim/world`.
- **[calm-returns-late](../bugs/calm-returns-late.md).** After followers have been starved to a fiftieth of their CPU, writes can be refused for a few seconds more. Give servers cores of their own. `TestCalmReturnsInTimeAfterAStarvedFollowerHasLed` in `verify/sim/squeeze`.
- **[sick-leaders-in-a-row](../bugs/sick-leaders-in-a-row.md).** Sick servers that look well are tried for half a second each, so four during a reshape make writes wait just over 2 s, as do three behind a write of 1 MiB, and rarely two on lossy links. Stop sick servers, above all before a reshape. `TestFourLeadersThatLoseOnlyTheirEntriesCostNoMoreThanThePromise` in `verify/sim/hostile`.
- **[saturated-leader-stays](../bugs/saturated-leader-stays.md).** Within ten seconds of the servers' CPU being saturated, a leader that cannot commit is replaced after a second, and not half of one. So it is in a mass event, such as a drain, and while every server that is left is needed. Give servers more cores, and use a ttl of 2 s or more. `TestASaturatedLeaderThatCannotCommitIsReplacedInHalfASecond` in `verify/sim/hostile`.
- **[large-write-on-thin-links](../bugs/large-write-on-thin-links.md).** If servers are linked at under 1 MB/s, a write of 1 MiB deposes leaders, and may never be confirmed. On any link, a leader that cannot commit such a write stays for 1.3 s. Write smaller values. `TestALargeWriteOnVeryThinLinksSucceedsByRetrying` in `verify/sim/hostile`.
- **[deposed-leader-is-tried-first](../bugs/deposed-leader-is-tried-first.md).** If a stuck leader is replaced by the only other server that a node reaches, the node's writes wait about 80 ms longer. `TestASuspectedSessionIsTriedAgainInANewTerm` in `internal/core/holder`.
- **[burst-takes-several-turns](../bugs/burst-takes-several-turns.md).** In a burst of 8,000 calls, a write can wait several turns of the server's loop. A turn takes a millisecond or two, unless the server is starved. Give servers cores of their own. `TestAStormThatHasYetToBeAppliedLeavesNoRenewalOrWriteWaiting` in `internal/core/hosting`.
- **[full-size-waits](../bugs/full-size-waits.md).** With 4,000 nodes, a server's return on narrow links, slow disks or a leader's loss beside a slow follower can make requests wait over 2 s, and a squeeze or a flood of large writes has a few given up. Such waits also come of hundreds of unary lists or large reads at once, for their own caller. With servers in three regions, [a freeze of the leader's region](../serving/regions.md#what-is-left) can do so to a small fleet too. On some machines a large fleet's restart, a lost region and leases of 1 s [miss their limits](../runs/one-machine.md#the-largest-sizes). Size servers generously, and use a ttl of 2 s or more. Its workloads have been run singly, but not their test: `TestFullSizeWorkloadsKeepTheirLimits` in `verify/e2e`, by `make known`.
- **[lossy-leader-stays](../bugs/lossy-leader-stays.md).** Calls can wait 2 s for a leader that loses a few packets, and with round trips of 0.9 s or more a relayed write is confirmed only to its retry. Only the latter has a test: `TestMostRelayedWritesSucceedWithRoundTripsNearASecond` in `verify/sim/hostile`.
- **real-machine-misses.** On 1,000 machines, whose links passed 15,000 to 30,000 packets a second, the loss of one server of three [stopped writes for 15 s, and 1,315 leases lapsed](../runs/thousand-machines.md). Swaps took up to 73 s. With five servers, 20,000 nodes and a ttl of 3 s, a lost zone cost up to 317,551 healthy leases, and twice the leader had not caught up after 27 s. Run five servers, on fast cores and wide links, and give a large fleet a longer ttl.

## A command refuses wrongly, or misreports

- **[stay-costs-an-election](../bugs/stay-costs-an-election.md).** After a failed transfer, `cluster transfer` to the sitting leader costs an election, and gives up if syncs take 2 s or more. Give it a longer `--timeout`. `TestATransferToTheSittingLeaderCostsNoElectionAfterOneThatFailed` in `verify/sim/world`.
