# An independent audit

This was a page of the manual, and is kept whole as it stood at `404742ec`. [The manual](../../docs/evidence/testing.md#the-audit) has the present state.

[`audit/`](../../verify/audit) was written from the requirements, the `.proto` files and these documents, without reading the implementation. It
shares no code with the lab or its judge, except what starts a process. It records all that clients send and get back while real servers fail, and holds the
record against each promise.

```
make audit SEED=3                 # Five minutes, about six cores and 10 GB. Needs ip, tc, nft and user namespaces.
go run ./verify/audit -harsh 1    # Adds rounds of throttling and packet loss, which need a quiet machine.
verify/next/build out/next && go run ./verify/audit -next out/next    # Adds mixed builds, healing and an upgrade.
```

The seed chooses the faults and their order; the calls and their interleaving differ each time. The servers' logs
are left in `out/audit/SEED`. So is the record, on the same clock, if the run fails or has `-keep`.

## What a run does

**Load,** all over mutual TLS.

- 24 nodes, half on JSON and half on gRPC, fight for 16 shards with a ttl of 2 s. They let leases run out, come back just as they
  do, use dead and borrowed tokens and old incarnations, race their own compare-and-sets, and send requests twice, at once or much later.
  Now and then one dies and is deregistered, before or after it restarts. That part was added by the call's author.
- Six nodes on the `client` package stand for 8 more shards and crash now and then, while an operator moves and drains them. Four more
  hold one shard each and never fail; their state files are read 50 times a second.
- Six candidates on gRPC sessions bid for 24 shards and take them by raw Accepts, invited or not. Copies of an Accept go through other
  servers: beside it, all through its leases, after they end, and just as the node is invited again. Another accepts 4,096 shards at once.
- Three candidates have no session. They bid, accept and yield by unary calls, keep their leases by `if_token_sum`, and now and then forget one.
- The replicas of 16 of those shards, and of the last three candidates', have true positions, and each reign leaves some behind.
- Three more replicas hand one shard over by plan, stop for up to 12 s, and may return empty, while an operator moves and drains them.
- Every few seconds a new shard's primary dies beside two standbys. One is drained, and each is the further in turn.
- An operator revokes two or three leases a second, and sends late copies of that.
- Five intruders keep asking for shards that they must not win. One of them declines for up to half a second at a time, and is otherwise unfit. One node only changes its candidacies, and is canvassed at the end.
- Five impostors know a holder's name, incarnation and token, and have the wrong certificate or none.
- Three watchers follow every change. One resumes between messages, and one in the middle of them.
- One caller reads and writes at *every* running server, leader or not, by plain calls and on sessions. It never retries.

**Faults.** `kill -9` of the leader, of a majority and of all; `SIGSTOP` and `SIGTERM`; silent cuts, both ways and each way; nodes cut
off; handovers; a wiped disk; and a directory restored from a copy while the only other server that knows better is down. A leader loses its large
packets, and another is killed while a voter that is needed is 12 MB behind on a narrow link. A node's answers are delayed, until it cannot write and then cannot lead. Then
120,000 writes at once, a cancelled reshape, and seven more: 3 to 5 to 7 to 3 new, and onward. Six have a fault sprung as the leader proposes a step. In the
other, a server is removed while cut off, and then let loose. In a last one, the newcomers at first reach only the leader. A rival request follows each reshape.
A harsh round runs the leader, and then every server, for 30 to 50 ms in each 100, and loses 10 to 60% of the leader's packets.

With `-next`, each start of a server picks this build or the next version's at random, so the faults meet a mixed cluster. At the end three spares are named. One voter is cut off from the leader alone, and then it and the leader are
killed for good, one after the other. Then the voters are restarted in turn, and the leader is killed as it is asked to upgrade. CI does not play this part.

**Verdict.** A check fails if it finds a violation, if it met no case, or if it misses any of the violations that are then
[forged](../../verify/audit/forgeries.go) into copies of the record. The time limits leave out only the time in which a needed majority, the
server called or the caller was down, and stalls of over 150 ms in the audit's own scheduling or syncs, which it measures.

## The promises

Cases are summed over the four runs of `82f51f0` below. Each shard of an Accept is also judged as an acquire, with its ttl counted
from the first copy.

| Leases | promised in | check | cases |
|---|---|---|--:|
| No two nodes hold a shard at once | requirements | `one-holder` | 67,918 |
| A holder may act for 99% of the ttl, or for `Remaining()`; no election, move, drain or new incarnation cuts that short | lease.proto, client | `lease-lasts` | 84,514 |
| Elections do not keep a silent node's lease alive (the audit allows two ttls and 2 s). One that a live node stops renewing ends within a ttl and 2 s of the last election | architecture | `lease-expires` | 81,711 |
| A heartbeat that keeps all renews each lease that is held when it is answered (one run, seed 1) | node.proto | `heartbeats-keep-all` | 212 |
| A complete list is told of every lease that it leaves out and of no other, and the sum is theirs (the same run) | node.proto | `lists-tell-all` | 12,621 |
| A healthy holder keeps one token through every fault and the flood, lapses only in an outage, and resumes within 2 s | guarantees | `holders-resume` | 104 |
| Tokens strictly increase | requirements | `tokens-rise` | 241,683 |
| No two grants share a token | node.proto | `token-names-one-grant` | 895,256 |
| A token is the revision of its grant, in an Accept too | guarantees | `token-is-revision` | 137,768 |
| A stale token is rejected, for good, by renew, heartbeat, check, put, delete and release | requirements | `stale-token-refused` | 106,271 |
| Only the holder renews, writes or releases | meta.proto | `borrowed-token-refused` | 44,879 |
| Registering again locks the old incarnation out | node.proto | `old-incarnation-refused` | 30,995 |
| Gets and lists of leases are linearizable | requirements | `lease-reads-current` | 653,573 |
| So is the refusal `HELD` | refusal.proto | `held-is-true` | 267,352 |
| A watch gives every change of holder once, in order, through failures and resumes. It may have to list again if a majority restarts | lease.proto, client | `watch-complete` | 1,239,852 |

| Candidates, Accept and certificates | promised in | check | cases |
|---|---|---|--:|
| An Accept is answered with a token or a zero for each shard | session.proto | `accept-answers-each` | 332,083 |
| A repeat is told the same tokens while they last and no acquire has renewed them, and never others | session.proto | `accept-repeats-agree` | 199,943 |
| An Accept is told only the tokens that it won | session.proto | `accept-tells-its-own` | 221,319 |
| It renews nothing (the audit allows 101% of the ttl and half a second, when nothing is failing) | session.proto | `accept-renews-nothing` | 464 |
| No shard goes to a node that is uninvited because it does not stand, is unfit, declines, or is drained and behind, or to one whose stamp is ahead. An Accept wins no shard without candidates | session.proto, refusal.proto | `only-invited-win` | 277,688 |
| The winner has bid, and the furthest wins unless it has had its tries | session.proto | `furthest-chosen` | 21,026 |
| Under any fault, the winner's true position is not behind that of a live replica, unless that has had its tries | choosing | `no-laggard-chosen` | 26,093 |
| When a primary dies, the standby that has its writes wins in time, whether or not it is drained | choosing | `drained-furthest-wins` | 119 |
| A shard that was given up by plan goes only to a replica with every write | choosing | `plans-lose-nothing` | 114 |
| A vacancy with willing candidates is filled (the audit allows a ttl and 2 s) | README | `vacancies-filled` | 30,597 |
| Candidacies survive restarts, snapshots and reshapes. A late Stand changes nothing, and a new incarnation has none | node.proto | `candidacies-survive` | 5,134 |
| A certificate may accept, hold and write only as itself, and only within its role, relayed or not | production | `certificates-bind` | 53,487 |

| An operator's orders (cases in seed 1) | promised in | check | cases |
|---|---|---|--:|
| A paused shard goes to no node but its last holder | fleet | `pause-keeps-shard` | 118 |
| A retired shard is granted to nobody until that is undone | fleet | `retired-is-not-granted` | 119 |
| A forgotten node's incarnations win nothing, and its next is higher | fleet | `forgotten-is-stale` | 6,022 |

| Revocation, slowness and nodes without sessions (cases in seed 10104) | promised in | check | cases |
|---|---|---|--:|
| A revoked token is stale to every call, whoever leads, and reads say so | lease.proto | `revoked-is-stale` | 8,675 |
| Only a request with its token, or lateness, revokes a lease. A late copy is refused | lease.proto | `revoked-for-cause` | 5,908 |
| The holder's time is waited out, and the lease then ends (the audit allows two ttls and 2 s) | guarantees | `revoked-is-waited-out` | 354 |
| A holder whose answers come too late loses its shard (the audit allows 14 s) | guarantees | `late-holder-loses` | 1 |
| A heartbeat keeps nothing if its sum differs, or while a lease is revoked | node.proto | `kept-only-if-sound` | 6,482 |
| Candidates without sessions fill their vacancies, and are asked to yield | writing-a-node | `pollers-served` | 894 |
| A `Lease` is held only while its margin remains. `Join` needs one | client | `margin-is-left`, `carries-on` | 239 |
| No healthy holder lapses under throttling, or while a new leader waits for its first commit | guarantees | `slowness-costs-no-lease` | 432 |
| A leader that cannot commit is replaced within 2 s | guarantees | `stuck-leader-replaced` | 2 |
| The client refuses a write that it cannot send within a second, with a hint (the audit allows 1.5 s) | guarantees | `client-refuses-in-time` | 1,904 |

| Writes and retries | promised in | check | cases |
|---|---|---|--:|
| Reads, writes, deletes and compare-and-set are linearizable (Porcupine) | requirements | `metadata-linearizable` | 610,027 |
| A write takes effect only while its token is live | meta.proto | `writes-fenced` | 769,518 |
| An acknowledged write survives crashes, lost disks and reshapes | requirements | `acknowledged-survives` | 500,552 |
| A refusal other than `OUTCOME_UNKNOWN` had no effect, `OVERLOADED` included | refusal.proto | `refused-has-no-effect` | 113,625 |
| A repeated write or registration gets the first one's outcome | meta.proto, node.proto | `repeats-act-once` | 63,176 |
| The id that won a lease, or a lower one, never wins another | lease.proto | `ended-acquire-too-old` | 108,774 |
| Nor does any other id that was answered with that lease | lease.proto | `acquire-acts-once` | 4,400 |
| The same two, even if one of the node's earlier acquires went unanswered | lease.proto | `used-id-never-wins` | 108,774 |

| Membership | promised in | check | cases |
|---|---|---|--:|
| All servers apply one numbered sequence of configurations | requirements | `one-sequence` | 33,729 |
| Newcomers are learners first, voters change only through a joint configuration, and there are at least three | requirements | `learner-then-joint` | 122 |
| One change is in flight at a time, and a second is refused | requirements | `one-change-at-a-time` | 42 |
| An acknowledged reshape or cancel survives, and any leader finishes it | requirements, reshaping | `changes-survive` | 36 |
| A reshape waits for newcomers that cannot reach a majority (one run) | reshaping | `reshape-awaits-links` | 83 |
| Two majorities never form: old and new, parted in mid-change, do not both serve | requirements | `never-two-majorities` | 12 |
| One server leads each term | requirements | `one-leader-a-term` | 11,146 |
| The configuration, term and revision never go back | requirements | `status-current` | 33,426 |
| A server that is cut off, outvoted, rolled back or removed never answers from its own state. One just removed may relay on a session until it calls itself retired, for two rounds of gossip (100 ms) at most | requirements | `no-majority-no-answer` | 110,555 |
| An answer on a session, relayed or not, is from a leader that has every revision that anybody was told of | session.proto | `relayed-answers-current` | 1,280,185 |
| A removed server that never heard of it does not raise the term | requirements, reshaping | `removed-disturbs-nobody` | 102 |
| A wiped or restored disk never counts under its old id | reshaping | `lost-disk-new-id` | 5,380 |

| Healing and upgrades (with `-next`; cases in seed 1) | promised in | check | cases |
|---|---|---|--:|
| A dead voter is swapped for one named spare (the audit allows the longer of the two waits, and 2 s) | healing | `dead-are-replaced` | 2 |
| No voter is replaced before `--dead-after`, or while another member hears it | healing | `only-dead-are-replaced` | 2 |
| Two replacements begin at least `--at-most-every` apart, though the leader changes | healing | `healing-rests` | 1 |
| An upgrade is refused while a member's build lacks the version, and nothing turns a version on unasked | upgrading | `upgrade-needs-all` | 4,299 |
| An acknowledged upgrade survives crashes, and the version never goes back | upgrading | `upgrade-survives` | 4,390 |
| Neither healing nor a rolling restart costs a lease | healing, upgrading | `slowness-costs-no-lease` | 2,457 |
| Two builds serve together, and a server can go back to the old one until the upgrade | upgrading | every other check | |

| Time | promised in | check | cases |
|---|---|---|--:|
| Given the majorities, a request completes within 2 s, retries included | requirements | `completed-in-2s` | 299,567 |
| With or without them, a running server answers or refuses within 2 s | requirements | `answered-in-2s` | 2,713,010 |
| Such a refusal says where or when to retry, with the right HTTP status and header | requirements, refusal.proto | `refusals-carry-hints` | 430,068 |
| A node that knows only servers that are gone, or only a state file, finds the cluster (the audit allows 3 s) | requirements, writing-a-node | `nodes-rediscover` | 37 |
| A running node's state file has the newest servers within a second | writing-a-node | `state-file-current` | 107,792 |
| No server dies unasked, and every request, reshape and repair ends | reshaping, disasters | `carries-on` | 158 |

## What the runs showed

Every run is listed. They shared a 32-core machine with other work, and those from `34e4b31` on ran three or four at a time. The load and the
faults grew at 8101, 10102 and 10106, so earlier seeds no longer mean what they did. Those from 10101 on had four cores, and ran one at a time.

| seeds | code at | checks | verdict |
|---|---|--:|---|
| 1 to 5 | `3fccce2` | 33 | **the system failed** `acquire-acts-once` (1) |
| 7101, 7102 | `37c8fe4` | 33 | pass |
| 7103, 7104 | `37c8fe4` | 35 | 7103 **failed** `no-majority-no-answer`, which was wrong (a); 7104 passed |
| 7103, 7105 to 7107 | `37c8fe4` | 35 | pass |
| 7108, 7109 | `86cd0c1` | 35 | pass |
| 8101 | `91fc916` | 47 | no verdict: no Accept won a shard without candidates, which the contract had not said (3), and a forgery crashed |
| 8101 | `065f219` | 47 | **the system failed** four checks (2, 3); `candidacies-survive` was wrong (b) |
| 8102 | `065f219` | 47 | **the system failed** two checks (2); `lease-expires` and `old-incarnation-refused` were wrong (c, d) |
| 8101, 8102 | `5ff5288` | 47 | pass |
| 8201 to 8203 | `c3501e3` | 47 | 8203 **failed** `state-file-current`, which was wrong (e); the others passed |
| 8301 to 8303 | `34e4b31` | 47 | 8301 **failed** `carries-on`, which was wrong (f); the others passed |
| 8203, 8301, 8304 | `34e4b31` | 47 | pass |
| 8305 | `34e4b31` | 47 | **the system failed** `holders-resume` (4) |
| 8305, 8401 to 8403 | `82f51f0` | 47 | pass |
| 9101 to 9104 | `102ad26` | 47 | pass |
| 9201 to 9205, spread | `102ad26` | 47 | 9203 **failed** `carries-on`: too little of its traffic went to followers, for no reason that we have found (g). The others passed |
| 9206, spread | `102ad26` | 47 | **failed** six checks, [spoiled from outside](#a-spoiled-run) |
| 9207, 9208, spread | `102ad26` | 47 | pass |
| 9203, spread, under the replaced check | `102ad26` | 47 | pass, with 63% to followers. That does not explain the first run |
| 1 | `b8e1642`, two cores | 49 | **the system failed** `relayed-answers-current` (5); `only-invited-win` and `furthest-chosen` **failed** by the audit's own lock (i) |
| 10101 | `21dc0bb` | 49 | **the system failed** `furthest-chosen` (6); `lease-expires` was wrong (j) |
| 10102 | `21dc0bb` | 59 | `revoked-is-stale` and `completed-in-2s` were wrong (k) |
| 10103, two harsh rounds | `80633c5` | 59 | **the system failed** `completed-in-2s` (7). `holders-resume` **failed** (l). The new pollers' record was wrong, which failed six checks (m), and (k) remained |
| 10104 | `024f7c1` | 59 | `state-file-current` **failed** (l), and a forgery had not been changed to suit (j) |
| 10105 | `7b67693` | 59 | pass |
| 10106, one harsh round | `7a7dcf5` | 60 | pass |
| 10107 | `5790b24` | 60 | pass |
| 10202, one harsh round | `2041927` | 60 | pass |
| 1 | `5a261b9` | 60 | pass |
| 10103, two harsh rounds | `d1e8b14` | 60 | **the system failed** `completed-in-2s` and `stuck-leader-replaced`, by up to 0.14 s. Both were sick leaders soon after every server had been throttled, as in (7) |
| 1, with its collector on, and beside other work | `3ee520c` | 60 | `answered-in-2s` **failed** (n) |
| 1, on two cores, with its collector on and traced | `9442428` | 60 | pass |
| 1, on two cores, with (j) and (k) narrowed | `2ad9495`, `0c03085` | 60 | pass, and pass |
| 1, several times | before `12ba669b` | 60, 63 | **the system failed** `completed-in-2s` and `repeats-act-once`, and `furthest-chosen` was wrong. One wait of 2.11 s is [unexplained](../proof/audit-of-upkeep.md) |
| 2 | `12ba669b` | 63 | no verdict: a time limit stopped it while it judged |
| 1, with `-next` | just before `07ff53a6` | 68 | no violation, but `changes-survive` **failed**: its forgery did not suit the new ending |
| 1; and 1 and 2 without forgeries | `07ff53a6` | 63 | pass |
| 1; 3 and 4 without forgeries; and 5 with `-next` | `8b449294` | 63, 68 | pass |
| 6 to 8, without forgeries | `f9322076` | 63 | pass |
| 1; and without forgeries 1, 9, and 10 with `-next` | `ee40ff50` | 63, 68 | pass |

No run showed two holders, a stale token accepted or a lost write. The four of `82f51f0` had 3,108,718 calls, 137,768 grants, 332,083 answered
Accepts and 126 configurations.

- 12,494 shards changed hands after an expiry. The closest that a new holder came to the old one's deadline was 32 ms, and in any run until then 13.
- The longest answer from a running server took 1,891 ms, and the longest request with its majorities up 708 ms.
- Healthy holders lapsed 88 times, all in outages. Each resumed with its token, within 542 ms of the outage's end.
- 51,732 writes were refused as `OVERLOADED` and 5,140 with `NO_QUORUM`, and none of them took effect.
- A state file was at most 595 ms behind. No removed server, in any run since 8101, relayed a call sent more than 43 ms after the change was seen to be done.

The eleven unspoiled runs of `102ad26` had 8,468,981 calls. The longest answer took 1,687 ms, and the longest request with its majorities up 637 ms.
Healthy holders resumed within 645 ms. One new holder came 8 ms after the old one's deadline, by when the old one had sent a release.

Runs marked *spread* used a mode that the servers [no longer have](../serving/topology.md). In them every view on the audit's own sessions said to spread, and in 9103 and 9104 none did. Nodes on the `client` package sent 60 to 68% of their
bytes to followers in 9204 to 9208, against 43% in 9104. The raw sessions ignore views, and are relayed either way.

In 10105 to 10107 a leader that could not commit held writes up for 0.6 to 1.1 s, a new leader renewed for up to 2.9 s before its first commit, a late holder lost its shard
after about 6 s, and the longest request with its majorities up took 1,248 ms.

### A spoiled run

In 9206 the shell that had started the audit in the background ended while a server was under `SIGSTOP`, and that server died of a `SIGHUP`. A stopped `sleep`
dies there in the same way. The script did not know, and went on to cut off one of the other two and then to wipe one, which left no majority for 3 s and for three minutes.
So `carries-on` failed, and with it `completed-in-2s`, `holders-resume`, `lease-expires`, `vacancies-filled` and `candidacies-survive`, which counted Stands from when they were sent. Counted from their acknowledgement, all 1,227 lists are right.
The other 41 checks passed. When the server was started again the cluster served within a second and repaired itself. The seed was not run again.

### The system's failures

1. A holder renewed by acquiring again under a new request id, and released. A late copy of that renewal then won a new lease, because
   only the id that *won* was remembered. Fixed.
2. A leader that was cut off acknowledged bids, with its stale revision, 32 times in each of two runs. No lease depended on it. Fixed.
3. The contract promised more than the code did, in three places, and **the contract was changed**. An Accept wins only shards that have
   candidates. A repeat is told zero once an acquire has renewed the lease. The furthest bidder does not win if it has just released the
   shard. The checks follow the new words.
4. The leader and two followers were cut off from the other four voters, while nodes could reach all seven. A new leader
   served 0.1 s later, but three of the four steady holders got no renewal through for 1.4 to 2.0 s. Two of them, with their ttl of 2 s,
   lapsed for 0.2 and 0.5 s, and resumed with their tokens. A server on the smaller side holds a call for 1.5 s before it refuses, and a
   node with both its sessions there tried no third. Fixed in the client, and every run now has that cut. In five such cuts since, no steady
   holder had less than 0.97 s of its lease left.
5. A new leader's early renewals carried its own revision, which could be below one that a caller had been told. They now carry none.
6. A bid for one vacancy was delayed for the whole of a short reign, and counted for the next. The node's new bid, the furthest, was ignored.
   Fixed: a bid names its canvass, in `canvassed_at`. A bid with a position is [now refused](../bugs/replica-behind-wins.md) without it.
7. A leader that lost its large packets stayed for all 3 s of the fault, and writes took 2.87 s. One follower accused it after 0.75 s, but the other had
   twice doubled its patience in the throttling and the failover just before. [Fixed](../bugs/patience-outlasts-its-cause.md).
   Every run has this fault both first, when nobody has learnt patience, and after other trouble.

### The checks' failures

Each of (a) to (h) was replaced, and its seed run again with the same load and limits. For the rest, the table of runs shows which seeds were.

| | what it had called a violation | what it demands now | reviewed by another |
|---|---|---|---|
| a | a server relayed two right answers in the 34 ms before it heard of its removal | it may relay for 100 ms. That was 2 s at first, which a review found too loose | yes |
| b | invitations to shards that were withdrawn later | it counts those after the last restart | yes |
| c | a lease of 2 s lived 6.3 s through six handovers, while its node sent heartbeats without the token | the same as before of a silent node, and one ttl a leader of a live one. [The guarantees](../../docs/guarantees.md#what-is-not-promised) now say so | yes |
| d | a superseded incarnation's bid was acknowledged | bids give no rights, and are left out | yes |
| e | a state file had a configuration that no status had shown yet, since there was no leader | it may be ahead, unless a later status is older | yes |
| f | after every server was killed, a watcher one revision behind got `REVISION_GONE`, as the contract allows | it lists again, only after a majority has restarted, and must still have been told of every change. No run has met the case since, and the new list is not checked | yes |
| g | with `-spread`, only 32% of the `client` package's bytes went to followers, where a third was asked. Two fifths of those bytes were watchers', which go to the leader | 55% of the nodes' own bytes; the old check came to about 52% of those. Watchers do not explain 9203, whose nodes sent about half. Every run that measured the share has had 60% or more | no |
| h | its node led one token from two goroutines, and one released it under the other's write, which looked like a request given up | the same; the node leads a shard from one goroutine at a time | not yet |
| i | an intruder won, as it may once all candidates have ignored their notices. The audit's streams had stalled for 2 s, probably because they queued for one lock to record each notice | the same; each list of the record has its own lock | not yet |
| j | as (c), for a node whose heartbeats named other tokens | any heartbeat of the holder's incarnation shows that it lives | yes: weaker across elections, as the guarantees are. The silence since the last heartbeat is [now timed too](../bugs/loosened-tests.md) |
| k | the client package's reads do not say that a lease is revoked; a write under a revoked token ended in doubt, within 0.2 s | both are allowed | yes: it also excused a call whose revocation was only sent, and no longer does |
| l | one node was late, by 2.8 s and by 0.4 s. The first lost its lease. In the second the audit's own collector was marking for those very 2 s; in the first that is inferred from the audit's pace | the same. The collector rests while the script plays. A review found that weaker, since it changes the timing, so we switched it on again, and the audit stalled again (n). The first may instead have been a fault of the client's, [since mended](../proof/bugs.md) | yes |
| m | a poller's hold was dated from an answer that it counted only 0.4 s later, and so before its grant | the same; it is dated from the counting | yes |
| n | refusals took 2.25 s. For 0.7 s nearly all of the audit's own clients stopped, even those that use no network. Its collector is the likely cause, and [has since been seen](../bugs/loosened-tests.md#why-the-audit-stalled) to do that | the same; the collector rests, as in (l). The watch for stalls still misses a partial one | yes: as strict, by a second review of this record |

## Other checks that were changed

Each of these was reviewed by somebody who had not made it. [Others were not](../bugs/loosened-tests.md): the simulator's limits on a newcomer's lag and on an unanswered call, its healing of a
retired server, and the squeezes' limit on leases.

| change | was the old check wrong? | is the new one as strict? |
|---|---|---|
| The simulator excuses a learner that gives up its id, if an earlier change let it go (`168be88`) | yes: it can hear of a cancel late, and it has no vote | for voters and condemned disks, yes. That learner is excused for as long as it is one, whatever its reason |
| The simulator drops late envelopes before it times the 2 s | yes: such a network is not healed | for safety, yes. How fast the cluster recovers on slow links is not checked |
| On real machines, a started server owes answers to probes only once the lab has reached it, or after 6 s | yes: probes went to the machine's last life | no, by that time, which was 0.1 to 1.2 s for voters. Judged without the rule, [run 6](machines-runs-30-44.md) has no failed probe, and run 5 has seven. The rule has since been dropped: the lab now hangs up once nothing listens |
| The audit's check of repeated acquires was split from `repeats-act-once` | no: what it found was real | no: both halves were softened by any earlier acquire that had no answer. `used-id-never-wins` closes that |
| `split-while-joint.yaml` cuts 0.1 s later, and `leader-killed.yaml` has a fifth move | the first could miss the phase that it aimed at | no limit changed. The cut at the instant of proposal is left to this audit |

## What this cannot show

- **That a write is on disk.** `kill -9` leaves the page cache, so a missing sync would pass. Nor are disks slow, full or damaged here.
- **Clocks.** Every process reads the same one, so drift within the 1% and suspend are not tried.
- **Scale.** The state is small and the load is about 5,000 calls a second. The flood is one burst of under a second, a newcomer catches up
  at once, and six nodes rediscover the cluster, not 4,000. That a newcomer has caught up before it votes is not seen from outside.
- **Rare interleavings.** A run has six faults within a reshape, and none of them strikes at a chosen instruction.
- **Invitations.** A notice may be lost, so a fit candidate's win cannot be held against the notices that it got. Bids are compared
  only in vacancies that were filled within 200 ms, with nothing failing. True positions are compared at every grant, but no replica's writes are given up and then brought back.
- **Which side should serve.** `never-two-majorities` sees that old and new do not both serve, three times a run. It does not work out
  whether the side that does has both majorities. The simulator does.
- **Promises that it does not try:** an old build that turns up after an upgrade; calls that need a later version; the choice of a spare by zone; a spare that fails, or a voter that returns, during a healing; etcd's API; rebalancing; that retiring deletes metadata; backup, restore, recover and vouch; rollback of a block device and `--restart=strict`; damaged
  disks; plain text, and renewing certificates; priority and load as tie-breakers; that a move or a drain ends with the shard moved;
  `if_config`, `settled_below`, the `tenure-cluster` header and the bounds on sizes; a session's views and credit; that a busy leader stays; that another format is refused; how the client holds back after
  `OVERLOADED`; discovery by DNS, file or URL; `Guard`, `Router`, `Close` and `tenure hold`; the commands, metrics and status page.
