# The promises of version 10, checked against a record

**No record had a wrong answer, a second holder or a lost confirmed write. Limits of time were missed, on crowded cores.** A model that wrote none of the product made this check, of 404742ec and the commits just after it.
[The manual](../../docs/evidence/promises.md) has the verdicts in short. [The earlier check](../runs/promises-earlier.md) has the full list of the older promises, which still bind.

All runs shared eight cores with other work, at a load of 60 to 240 on the machine. So safety is judged strictly, and a wait may be the machine's.

## What is promised, and who checks it

The brief's promises, and those that are older than f716d47a:

| promise | what holds it against a client's record |
|---|---|
| An acknowledged grant, write or change survives a minority's crash, and an old or empty disk catches up first | the audit's `acknowledged-survives`, `changes-survive` and `lost-disk-new-id`; the lab's `lost-write`. Neither cuts power |
| One holder; tokens rise; a stale token is rejected | `one-holder`, `lease-lasts`, `tokens-rise` and `stale-token-refused`; the lab's own three |
| One sequence of configurations, one change at a time, and never two majorities | `one-sequence`, `one-change-at-a-time` and `never-two-majorities`; the lab's `configurations` |
| Newcomers catch up first, removed servers disturb nobody, and nodes find the cluster again | `learner-then-joint`, `removed-disturbs-nobody` and `nodes-rediscover`; the lab's `early-vote` |
| Reads and writes are linearizable, and a server without a majority refuses | `metadata-linearizable`, `lease-reads-current` and `no-majority-no-answer` |
| An answer within 2 s, or a refusal with a hint | `completed-in-2s`, `answered-in-2s` and `refusals-carry-hints`; the lab's limits |
| Retries act once; watches, revocations, pauses and certificates | [the audit's other checks](../runs/audit.md) |
| Healthy nodes keep their leases, and a stuck leader is replaced | `holders-resume` and `stuck-leader-replaced`; the lab's `lost_leases` |
| 4,000 nodes and 120,000 shards | nothing here; see [the large runs](../runs/thousand-machines.md) |

What is new since f716d47a. *Added* marks a check that no outside record had before.

| promise | what holds it against a client's record |
|---|---|
| Under a quorum, the next holder has every confirmed write | the lab's `lost-confirmed-write`, on modelled replicas that lose no disk. The database rig reads every confirmed write back after each fault, with empty and old disks |
| A choice waits for n−k+1 members, and a restarted one does not count | the lab's `early-grant`; the rig's `kill-confirming-pair` |
| A replica whose writes were given up does not win by its offset | the same two, where former holders return with forks |
| A planned move loses nothing | the audit's `plans-lose-nothing`, with bare numbers; the rig's `move` |
| With the failsafe a holder leads through an outage | the lab's `lost_leases`. *Added:* in each outage of the rig, every shard must confirm a write after its ttl has passed |
| With the failsafe there are never two | the lab's `two-holders`, by the deadlines that nodes claim. *Added:* the rig's roles |
| A driver keeps one primary | the rig's confirmed writes. *Added:* its roles |
| Standbys follow the holder, and are rebuilt | after each fault of the rig, both must say that they receive from the one primary |
| A forbidden zone is not chosen, even if it is furthest | *added:* `never-zone` |
| `can-stop` says yes only if each shard keeps its copies | *added:* `can-stop` asks about every set of machines, with and without a dead standby, and stops a primary's machine |
| A shard waits for `--accept-loss`, and then loses only what that replica lacks | *added:* `accept-loss` |
| A backup keeps quorums and known positions | *added:* `restore`. The position is Tenure's own word, before and after |
| Formats 5 to 9 open whole, and servers roll from f716d47a | below |
| `max_lag`, marks and `node rebuilt`, `--prefer-zone`, `lease accept-loss --prefix`, policies in a backup, `--holder-is-stopped`, a restore beside old nodes, `--follow` hooks | **nothing.** They have tests, models or the simulator |

## What reading the checkers found

- **The audit knows nothing of version 10.** It has no epoch, quorum, sponsor, policy or backup. It was left alone, since the lab and the rig have replicas to judge those by.
- **The rig could not see two primaries under a quorum.** It compared only confirmed writes, and an old primary confirms none once its standbys have left it. It now asks every database for its role each 50 ms.
- **The rig only printed how long writes stopped in an outage,** so a failsafe that kept no holder leading would have passed.

Each new check has a doctored record in `verify/databases/application_test.go`. Three bugs were also planted in the servers, by hand:

| the bug | the rig before | the rig now |
|---|---|---|
| the leader expires a lease as if it had no sponsors | **passed** four faults of `outage-ends-but-for-one` | two primaries for 0.7 s, with the same seed |
| a policy's forbidden zones are ignored | had no such story | the forbidden standby was promoted |
| a stored record is read without its quorum | had no such story | the laggard was promoted when the embargo ended |

`--control`, which sets no quorum, was tried first for the last of those. It showed nothing about backups, since the laggard was promoted before the restore.

## The runs

Every run is listed. `verify/promises/run.sh SEED CHECK` repeats one. It has not been run whole, nor on 16 cores.

| check | seed | verdict |
|---|---|---|
| the audit | 750109 | **failed** two checks of time, in 658,421 calls and 39,000 grants. The other 64 passed |
| the audit | 750111 | passed, with 757,291 calls and 40,977 grants. That does not undo the run above |
| the lab, `every-fault.yaml` with a quorum | 750103 | passed. The longest wait was 1.2 s, and no lease or write was lost |
| the same with the failsafe | 750105 | **void,** since the lab fell behind. No wrong answer. Waits reached 4 s, and 3 leases lapsed |
| the same with no handovers | 750110 | **failed:** 803 leases lapsed. No wrong answer |
| the same with the outage 14 s later | 750110 | **failed:** a renewal in a reshape waited 260 ms, where 250 are allowed. No lease lapsed, and no wrong answer |
| Redis, before the new checks | 750101 | passed 30 faults, with 37,435 confirmed writes |
| Redis, each of 25 faults | 750109 | passed, with 24,159 |
| MariaDB, each of 25 faults | 750109 | passed, with 20,372 |
| PostgreSQL, each of 25 faults and the four orders | 750104 | passed, with 36,096. Accepting the loss gave up 42 |
| Redis, the four orders | 750102, 750109, 750110 | passed each time |
| formats 5 to 9 | | passed twice |
| the audit, both labs and the rolling upgrade again, later, on ten cores of their own | 750201 | all four passed. The longest wait in the labs was 0.56 s |
| the rolling upgrade | 750105 | passed. No lease was lost, and the longest wait was 1.03 s |

**The audit's misses.** The leader lost its large packets at 12.7 s, and was replaced at 13.8 s. One Go node's four writes, sent at 12.76 s, ended at 15.2 to 15.3 s. Its reads took up to 0.44 s meanwhile.
That has the shape of [a bug that was fixed](../bugs/writes-stay-with-a-deposed-leader.md), whose probes take up to 1.1 s on a quiet machine. It was not traced further. Later a lease of 2 s that nobody renewed was live for 2.61 s, where the audit allows 2.52.

**The failsafe's lapses came from the workload,** which was not written for it. The lapse that the first run shows is of a lease granted 0.12 s before the outage, too new to have sponsors.
In the second, a node of every circle had died 4.7 s before the outage, and a silent sponsor is dropped only after 10 s. About half of the shards had such a sponsor, which fits the count; the leases were not matched one by one.
The manual did not state that limit, and now does. The script's workload avoids both, and its limits are unchanged. So it is easier than the one that failed, and shows the failsafe only within those two stated limits.

## Stored data and upgrades

`TestWhatEachFormatStoredOpensWhole` has three directories and a backup that each old program wrote, with that program's answers. Two of the servers had been killed, one had stopped in order, and one state came from a snapshot.
Under each server as leader, it compares the metadata, leases, nodes, drains and servers. From format 8 it adds etcd's keys, a pause, a retired name and a `max_lag`, and from 9 a final position and a fork.
It then upgrades, and restores both the backup and a recovery. Of those two it compares only the metadata, the retired name and etcd's keys. The states are small, and have no bans or spares.

The rolling upgrade had a tenth of `rolling-upgrade.yaml`: 400 nodes, 12,000 shards, 200 MB and 2,000 writes a second, on servers of one core. The fleet was f716d47a's own lab, so every node was an old Go node.
The servers went forward, back and forward. Then came `cluster upgrade`, a swap and the leader's crash.

Three `tenure hold` of f716d47a were tried by hand. Their holder kept its token through a roll and the upgrade. A move and a kill then went to the right node, and after an orderly stop the shard waited until a laggard had caught up.

## Installing

From a clean clone, `go run ./cmd/tenure dev` and `make build` worked, and `make test` passed in seven minutes.

`verify/packaging/run.sh` failed at first. It waited for `tenure health` to say `healthy` after it had killed one of a shard's two nodes, and a dead standby now counts against that. It now asks with `--only-servers`, and passes.
It also follows [the Redis page](../../docs/use/redis.md) outside the checkout: once with the `.deb` installed under a temporary root, and once with `go install` from a local git URL. Both failed Redis over.
The run that passed built only linux/amd64, and the one before it built all four platforms. Run alone, the script needs `make tools` first.
