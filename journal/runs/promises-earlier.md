# The promises, checked against a record

This page lists all that Tenure promises, and says how each promise fared when it was last checked against what real clients sent and were told.
[The verdicts](#the-last-verdicts) come first, and [the list](#the-list) after them.

## How it is checked

The checker was written by somebody who wrote none of the product. It shares no code with [the lab](../../docs/evidence/lab.md) or [the audit](../../docs/evidence/testing.md#the-audit), and is not in this repository.
Every server and node is a process in a network namespace of its own. Seven busy nodes, on the Go client and on JSON, fight for shards and write, beside 100 quiet nodes with 1,000 leases.
An observer reads from every server. Meanwhile servers and nodes are killed, frozen, cut off, slowed, wiped, rolled back and replaced. Every call is recorded on one clock.
At the end every server is killed, and all is read back through three leaders in turn. A judge then holds the record against the list.
Of 22 faults planted in the record of run 72, it found all.

That is the *plain* checker. It has no TLS, and a kill leaves the page cache, so it cuts no power. From run 62 on it was extended:

- Each server has an ext4 volume of its own, whose image is in memory. A power cut loses what was not synced, and the witness. An old disk comes back as blocks or in place, with the witness or without.
- Three databases that ignore tokens run under `tenure hold --pids`, with hooks that hang and fail, while `hold` and its watchdog are killed, frozen and cut off.
- A store behind `Guard`s is sent old tokens, and loses power. One node's answers come late, and another's registrations do.
- Backups are taken throughout. At the end two of them and a recovery are restored, and compared with the record key by key.

Its clocks all run true. It had three or four cores of a shared machine. Most of runs 58 to 86 shared those with another run, so their times say little: *crowded* marks those whose waits may be the machine's.
So may some waits just over 2 s in runs 1, 2 and 5. In runs 18 to 57 neither the conductor nor one of the three healthy busy nodes noted a stall (of 0.2 s or more). A seed fixes the faults, and not the timing.

## The runs

These are all the runs of these commits. None was repeated to get a pass, though two that were void were made again. The names of bugs are those of [the journal](../../journal/README.md).
In runs 18 to 37 a rollback has three forms: no machine reboots, those with old disks do, or all that were killed do. A reboot is played by killing the server and deleting its witness.

| run | commit | seed | faults | what broke |
|--:|---|---|---|---|
| 1 | e249da6 | 270101 | 11 drawn by the seed | waits of up to 4.4 s in quick overlapping faults, and 2.4 s with slow disks |
| 2 | e249da6 | 270102 | 10 drawn by the seed | waits of up to 2.5 s beside large reads |
| 3 | e249da6 | 270103 | one old disk, while the others are away | two holders, stale reads, and then no service (old-disk-votes) |
| 4 | e249da6 | 270104 | the same, under `--restart=strict` | no wrong answer, but no service (strict-never-serves) |
| 5 | e249da6 | 270105 | 10 drawn by the seed | waits of up to 2.3 s in reshapes under faults |
| 6 | e249da6 | 270106 | 9 drawn by the seed | large JSON reads deposed a sound leader five times; waits of up to 4.0 s there, 3.5 s beside a lagging voter, and 2.6 s for a frozen leader |
| 7 | e249da6 | 270111 | late registrations; a laggard restarts in a minority | live nodes were superseded (late-registration); two honest disks were set aside (two-majorities) |
| 8 | e249da6 | 270112 | a disk from before a reshape, under `strict` | lost writes, two holders (strict-trusts-an-old-configuration) |
| 9 | e249da6 | 270113 | two old disks of five, under `strict` | lost writes, two holders (two-old-disks) |
| 10 | e249da6 | 270114 | a slow newcomer, for too short a time; an old disk beside a removed server that never heard of its removal | lost writes and two holders, by the second |
| 11 | e249da6 | 270115 | a laggard restarts in a minority | no service afterwards (two-majorities) |
| 12 | e249da6 | 270116 | the same, after several reshapes | two honest disks were set aside |
| 13 | e249da6 | 270117 | three kinds of reboot; old disks with the others there, and away | lost writes and two holders, by the last |
| 14 | e249da6 | 270118 | a slow newcomer, for too short a time; a laggard after several reshapes | two of five elected a leader; two holders; no service afterwards |
| 15 | e249da6 | 270119 | a slow newcomer; two old disks of five | a vote at 4.4 s behind, then waits of 6.4 s and lapsed leases (early-vote); lost writes, two holders |
| 16 | e249da6 | 270120 | under `strict`: an old disk beside a removed server; a disk from before a reshape | lost writes and two holders, by the second |
| 17 | c43770f | 270121 | late registrations, three times; a reboot of all; an old, a wiped and a copied disk, with the others there | nothing |
| 18 | b4e74e6 | 270201 | an old disk while the others are away, in all three forms; a reboot of all; a wiped disk while the others are away | nothing |
| 19 | e45dbdf | 270202 | a disk from before a reshape, and one beside a removed server, each with and without a reboot | nothing |
| 20 | e5dcdf2 | 270203 | two old disks of five, in all three forms | nothing |
| 21 | 5000f26 | 270204 | late registrations; a laggard restarts in a minority, after one reshape and after several | nothing |
| 22 | 5000f26 | 270205 | 11 drawn by the seed, two rollbacks among them | waits of up to 6.4 s (lagging-voter) |
| 23 | 5000f26 | 270206 | a slow newcomer | nothing |
| 24 | 5000f26 | 270207 | a full move while 200 nodes are off; a removed server that does not know it; a late cancellation; a copied disk while the others are away | nothing |
| 25 | bcfde05 | 270208 | 10 drawn by the seed from the faults that had lost data | nothing |
| 26 | e90993a | 270209 | one of three is dead, and another reboots | no service until the dead one returned, 5.4 s later; healthy nodes' leases lapsed, and dead nodes' were kept |
| 27 | e90993a | 270210 | 6 drawn by the seed, four rollbacks among them | nothing |
| 28 | e90993a | 270211 | 11 drawn by the seed, two rollbacks among them | one Go node waited up to 2.9 s beside two followers that lost large packets |
| 29 | da55d72 | 270106 | 8 drawn by the seed; the first three as in run 6 | waits of up to 6.2 s (lagging-voter), 6.6 s (large-reads), and 2.03 s for a leader that fell sick just after a squeeze |
| 30 | da55d72 | 270213 | 2 drawn from the faults that had lost data: a laggard after several reshapes, a slow newcomer | nothing |
| 31 | da55d72 | 270214 | more forms of the rollbacks of run 19; an old disk with the others there, in all three forms; a reboot of the leader; a newcomer with no link | nothing |
| 32 | e249da6 | 270106 | a control: the lagging voter of run 29, with the old servers and the new client | waits of up to 6.2 s, as in run 29; three leases lapsed |
| 33 | da55d72 | 270215 | 10 drawn by the seed, two old disks among them | nothing |
| 34 | da55d72 | 270216 | four reshapes under faults; slow syncs; a lagging voter | one JSON node waited up to 2.2 s as a reshape began, among nine servers with slowed syncs |
| 35 | da55d72 | 270217 | three kinds of rollback, with reboots; a laggard after several reshapes; late registrations; a slow newcomer | nothing |
| 36 | da55d72 | 270221 | a follower loses large packets, five times, to look for the wait of run 28 | nothing |
| 37 | e249da6 | 270221 | a control: the same, with the old servers and the old client | nothing |

### Twenty new seeds

The plain checker, unchanged, one run at a time, each on the newest commit. **11 of the 20 broke nothing**, against 9 of 29 on e249da6. The seeds differ, so that is only a rough comparison.

| run | commit | seed | episodes | what broke |
|--:|---|---|--:|---|
| 38 | 540b920 | 340001 | 12 | large JSON reads deposed a sound leader once |
| 39 | 6c0580d | 340002 | 12 | nothing |
| 40 | 6c0580d | 340003 | 12 | a leader fell sick just after a squeeze: waits of up to 3.6 s, calls open for 2.7 s, and a status that was too hopeful; 2.7 s beside a lagging voter |
| 41 | 53289bd | 340004 | 11 | nothing |
| 42 | 53289bd | 340005 | 10 | waits of up to 5.4 s beside a lagging voter |
| 43 | 53289bd | 340006 | 13 | nothing |
| 44 | 1147b71 | 340007 | 9 | a leader fell sick just after a squeeze: waits of up to 3.9 s, calls open for 2.7 s, and a status that was too hopeful; 3.1 s for a leader with syncs of 3 s |
| 45 | f133420 | 340008 | 12 | waits of up to 5.9 s beside a lagging voter |
| 46 | f133420 | 340009 | 12 | nothing |
| 47 | f133420 | 340010 | 13 | every server ran for 10 ms in 410: waits of up to 5.5 s, refusals after 2.3 s, and five leases of 3 s lapsed; then calls were open for 2.4 s beside a sick leader |
| 48 | f133420 | 340011 | 11 | nothing |
| 49 | c25f68e | 340012 | 11 | nothing |
| 50 | 0848e1d | 340013 | 13 | a leader whose own link lost large packets stayed: waits of up to 5.4 s, refusals after 2.4 s, and a status that was too hopeful |
| 51 | 0a33c1f | 340014 | 11 | a leader fell sick just after a squeeze: waits of up to 3.8 s, calls open for 2.7 s, and a status that was too hopeful; 5.0 s beside a lagging voter |
| 52 | 1b33fa1 | 340015 | 10 | nothing |
| 53 | b77a24d | 340016 | 12 | nothing |
| 54 | 04b26a2 | 340017 | 13 | nothing |
| 55 | caba775 | 340018 | 9 | nothing |
| 56 | 5496ea8 | 340019 | 14 | nothing |
| 57 | 5496ea8 | 340020 | 12 | waits of up to 3.8 s beside a lagging voter |

### The other runs beside those

They were made before and between the twenty, and two after. One more was stopped part way, to look at the sockets of run 80's fault; it shared the cores with run 44.

| run | commit | seed | faults | what broke |
|--:|---|---|---|---|
| 58 | bae732d | 340101 | drawn by the seed; plain | nothing |
| 59 | bae732d | 340102 | the same | waits of 2.1 s beside a lagging voter |
| 60 | 993963a | 340103 | the same | a revoked lease of 10 s lasted 14.8 s, since the next leader had been frozen |
| 61 | 7e25412 | 340104 | the same | waits of up to 2.3 s in quick overlapping faults (crowded) |
| 62 | 7e25412 | 340201 | TLS; strangers and roles; late holders; an old disk; a power cut; damage; a volume fails | nothing |
| 63 | 7e25412 | 340202 | old disks, six times | void: the checker crashed. Repeated as run 69 |
| 64 | 7e25412 | 340203 | a control: `--restart=majority`, and an old disk while the others are away | lost writes and two holders, as it should |
| 65 | 7e25412 | 340204 | TLS; a laggard; a sick leader, a power cut and an old disk in reshapes; a slow newcomer | waits of up to 5.1 s after power cuts (crowded) |
| 66 | 7e25412 | 340205 | TLS; drawn by the seed | waits of up to 10.4 s, and a shard vacant for 6.4 s, among ten servers (crowded) |
| 67 | 7e25412 | 340206 | reboots beside a dead server and beside a sick leader; damage; sick leaders | no service for 4.1 s beside the dead one, and 5.0 s beside the sick one, where three healthy leases expired and a revoked one ended late |
| 68 | 4e1b85a | 340207 | drawn by the seed | void: the checker crashed. Repeated as run 72 |
| 69 | 4e1b85a | 340202 | old disks, six times; a laggard; the wait after a restore | nothing; the judge at first took a shrinking that had ended for a change in flight |
| 70 | 4e1b85a | 340212 | the next leader is frozen for 6 s after a revoke | the lease of 10 s lasted 16.2 s, by a reading of the record |
| 71 | 4e1b85a | 340212 | the same, for 4.5 s | it lasted 14.4 s; the judge at first did not look at that shard |
| 72 | 4ad03a7 | 340207 | drawn by the seed | nothing |
| 73 | 02f57cd | 340210 | TLS; drawn by the seed | nothing; the judge at first took a shrinking that had ended for a change in flight |
| 74 | 02f57cd | 340211 | drawn by the seed | nothing; the judge at first took a shrinking that had ended for a change in flight |
| 75 | 02f57cd | 340214 | TLS; old disks; a laggard; power cuts in reshapes | waits of over 5 s, calls open for 2.3 s, and three leases lapsed (crowded) |
| 76 | 02f57cd | 340216 | a control: `hold` without `--pids` | nothing: its faults were too short, and were lengthened |
| 77 | 02f57cd | 340215 | lagging voters; revokes; late holders; quick faults; large reads | waits of up to 6.1 s beside a lagging voter |
| 78 | 02f57cd | 340217 | drawn by the seed | a reshape was not begun in 12 s, among ten servers with slowed syncs (crowded); calls were slow and three leases lapsed; then void, since the checker went on as if it had been |
| 79 | 53289bd | 340216 | the control of run 76 again | two primaries, as [it should](../../journal/bugs/hold-and-watchdog-gone.md) |
| 80 | 53289bd | 340218 | reboots beside a sick leader; a frozen next leader; old disks | no write for 6.8 s and 5.2 s beside the sick leader; revoked leases ended late |
| 81 | c25f68e | 340219 | the first two of those again; changes of leader; revokes; quick faults | no write for 6.1 s and 5.0 s beside the sick leader |
| 82 | c25f68e | 340220 | TLS; late holders; an old disk; splits; a laggard | nothing |
| 83 | a64f988 | 340221 | four reboots beside a sick leader | a leader was elected each time, but one Go node's writes waited up to 3.0 s |
| 84 | a64f988 | 340222 | a leader's syncs take 3 s just after another thaws, three times, to look for the wait of run 44 | nothing |
| 85 | 4473824 | 340223 | large JSON reads; old disks; revokes; a reboot beside a sick leader; a laggard | nothing |
| 86 | 6807162 | 136382 | TLS; late holders; revokes; restarts beside sick and dead servers; a lagging voter; damage; a power cut | waits of up to 6.1 s beside a lagging voter |

### After the last fixes

Six runs of `d75052e`, side by side on four cores each. None broke a promise of safety. The verdicts below are from before them.

| seed | faults | what broke |
|---|---|---|
| 182021 | old disks, and a laggard | nothing |
| 176812 | TLS, late holders, revocations, restarts, damage and power cuts | 5.6 s beside a lagging voter |
| 125193 | faults during reshapes | nothing |
| 24094 | slow syncs, a blizzard, large reads | nothing |
| 137935 | drawn by the seed | [refusals after 2.6 s](../../journal/bugs/late-refusal-of-a-read.md) in a storm; 3.2 s after a power cut with staggered restarts |
| 55356 | drawn by the seed, with the plain checker | 3.5 s and a status that was too hopeful, for a leader that fell sick just after a squeeze; 2.6 s with every server throttled; one refusal after 2.2 s with four servers paused, untraced |

### Twenty more seeds, on a crowded machine

Seeds 530101 to 530120 of `1ab1ba1`, and eight runs that added TLS, backups with a restore and a recovery, `Guard`, `hold --pids`, late holders, writes with no id and countdowns across restarts. For most of them about half of the machine's CPU was
being taken from outside, and the checker's own healthy processes stalled for up to 5 s.

**No acknowledged write was lost, no shard had two holders, and no answer was wrong. All twenty seeds broke a promise of time**, by waits of 2.2 to 16.5 s, so they give no rate to compare with those above. Most waits lay beside stalls, and were not traced one by one.

| what broke | why |
|---|---|
| B9, in three seeds | [lagging-voter](../../journal/bugs/lagging-voter.md) |
| B9: 5.1 s for a new Go node that had reached only a follower which lost large packets | [fixed since](../../journal/bugs/relay-through-a-bad-server.md) |
| G20: reads refused after 2.4 s | [fixed since](../../journal/bugs/late-refusal-of-a-read.md) |
| B9, G18 and G24, also on a calm machine: when all syncs suddenly took 2 s, one node had no write confirmed for 14 s, and a change of leader took 8 s | the lapses and the 8 s are [an election on such disks](../../journal/bugs/election-outlasts-a-lease.md); the rest is not traced |
| B9 and G18, also on a calm machine: 3.3 s and five lapses at a ttl of 3 s, with eight servers under `strace`; and 3.0 s for a split in a joint change | not traced |
| B4, once | the checker dated a release by its retry, which had got the first outcome |
| B15 and O2, in three seeds | a reshape was not begun in 12 s, and the checker wiped the old servers all the same |
| B1: quick acknowledgements in the first 3 s of slow syncs, in four crowded runs and not in the calm one | presumably `strace` had yet to attach; not shown |
| G9, in one run | a new check took one page of leases for all |

Not checked: B13, B14, B16, C11, G26, O4, O8, O9, O13, H4 and H5.

Fifteen new seeds of `9982aa6` followed, on a machine that was busy, five of them with the additions. None broke a promise of safety, though Porcupine ran out of time on a few keys. Eight passed, three met a lagging voter, three had
waits of about 3 s that were not traced, and in one the checker wiped its own cluster as above. Aimed runs found [two-stuck-followers](../../journal/bugs/two-stuck-followers.md). **A Go node's calls are now refused at 1.9 s, and the checker takes that for
an end in time**, so those eight overstate B9: only four of the fifteen seeds were also judged by whether writes got through.

### Twenty seeds of 651e1a5, and the promises that had not been checked

Seeds 701 to 720 of the plain checker, one at a time on four cores of a busy machine. None was repeated. **No acknowledged write was lost, no shard had two holders, and no answer was wrong.** Eleven passed. Nine also passed a stricter judgement of B9,
by which no Go call may be given up and each healthy node must get a write through every 2.15 s. Porcupine ran out of time on 14 keys.

| seeds | what broke |
|---|---|
| 702, 706, 708, 710, 713, 715, 716, 719, 720 | nothing |
| 703, 707, 709, 714, 718 | B9, by 2.2 to 5.8 s: [lagging-voter](../../journal/bugs/lagging-voter.md) |
| 711, 712, 717 | B9, by 2.5 to 5.9 s, and in 712 G22, B10 and G27: floods at five or seven servers that shared two cores. The like passed with four cores |
| 701, by the stricter judgement | three calls were given up beside a leader that was slowed and then lost large packets; not repeated |
| 704 (stricter), 705, 707 | waits and lapses with every server under `strace`. A tracer that added no delay gave the like, and the same delay to syncs alone gave none. In 705 and 707 the checker then wiped its own cluster, so those had no final reading |

Aimed runs of the same commit took the promises that no record had covered, and other testers took the core, the clients and the operator's tools. One of those got a stale read and a second holder, from one old disk and two more faults.
Each bug that they found has [its page](../../journal/bugs/README.md).

| promise | verdict |
|---|---|
| B13, B14, C11, O4, O8, O9, H5 | held. For B14, 4,000 nodes joined in 2.3 to 7.3 s |
| B15, B18, G4, G18, G26, C6, H4, O5, O13, O16 | **broken**, each by a bug that has been fixed since |
| B16 | see [performance.md](../../docs/evidence/performance.md) |

Seeds 801 to 811 followed on `3a199c6`, after most of those fixes, beside a run of CI. None broke a promise of safety, and Porcupine ran out of time on six keys. Only 805 and 806 passed.

| seeds | what broke |
|---|---|
| 802, 807, 810, 811 | B9, by 3.3 to 5.4 s: [lagging-voter](../../journal/bugs/lagging-voter.md). In 802 calls also waited 2.2 s once a cut had healed in a joint change, which was not traced |
| 803, 804, 808 | waits and lapses with every server under `strace`; 803 and 808 had no final reading. With syncs slowed by seccomp instead, 808 passed and 803 had only the wait of 802 |
| 801 | B9, by 3.1 s: a cut came just as the joint configuration was left, and those that had not heard lacked a majority of the old voters |
| 809 | B9, by 3.8 s, B10 and G27: 800 readers of 1 MiB at seven servers that shared their cores |

Runs 38 to 86, on bae732d to 6807162, broke no promise of safety, the three controls apart. They found three bugs that were then fixed: a revoked lease that lasted longer by as long as the next leader had been frozen,
[a reboot beside a sick leader](../../journal/bugs/restart-beside-a-sick-leader.md), and large JSON reads that deposed a sound leader.

### Twenty seeds of ea29f3c

Seeds 901 to 920 of the plain checker, once each, on a very crowded machine. Fourteen passed, and none broke a promise of safety.

| seeds | what broke |
|---|---|
| 914, 918, 919 | B9, by 3.0 to 4.7 s: [lagging-voter](../../journal/bugs/lagging-voter.md). In 914 calls were also open for 2.3 s just after a squeeze |
| 901 | with every server running for 10 ms in 410, waits of 2.5 s, and two leases of 3 s lapsed. A flooded leader that was cut off kept calls open for 2.3 s, which did not recur in four more tries |
| 908, 916 | waits of 6.5 and 12 s, and two lapses, with 8 to 10 servers under `strace`. Tracing alone caused such waits. In 916 the checker then deleted the voters' disks, so it has no final reading |

## The last verdicts

These are of **ea29f3c**: those twenty seeds, and a second record and checker by another tester, under mutual TLS. That one covered late holders, `Guard`, backups, restores, certificates, `hold` and PostgreSQL, and played six known issues on purpose.
*Held* means that the record has no counter-example, and no more than that. It had no real power cut, full disk or image of memory, no `hold` under `sudo`, and no floods.

| promises | verdict |
|---|---|
| B1 to B8, B11 to B15, B18, B19 | held |
| G1 to G17, G20, G21, G24 to G26, G28, G29 | held |
| C1 to C13, O1 to O4, O7 to O15, H1 to H5 | held |
| B9 | **broken**: [lagging-voter](../../journal/bugs/lagging-voter.md), [reboot-beside-a-dead-server](../../journal/bugs/reboot-beside-a-dead-server.md), [large-write-on-thin-links](../../journal/bugs/large-write-on-thin-links.md), [old-pauses-keep-a-leader](../../journal/bugs/old-pauses-keep-a-leader.md), and a squeeze |
| B10, G27 | **broken**, as to the time: calls were open for 2.3 s. Every refusal had a hint |
| B17 | **broken**: [undated-registration](../../journal/bugs/undated-registration.md), and [hold-and-watchdog-gone](../../journal/bugs/hold-and-watchdog-gone.md) without `--pids` |
| G18, G19, G22, G23 | **broken**: [squeezes-lose-leases](../../journal/bugs/squeezes-lose-leases.md), [election-outlasts-a-lease](../../journal/bugs/election-outlasts-a-lease.md), old-pauses-keep-a-leader |
| O5, O6 | **broken**: [power-cut-beside-a-vanished-voter](../../journal/bugs/power-cut-beside-a-vanished-voter.md) |
| O16 | **broken** by a log that nobody read, and fixed since |
| B16 | not checked here; see [performance.md](../../docs/evidence/performance.md) |

Other testers read the same code, and aimed faults at what they saw. **They broke promises that held in that record.** Each of these has been fixed since, and [the journal](../../journal/bugs/README.md) has its page:

| promises | how |
|---|---|
| B1 to B3, B18, B19, G8 | [a disk whose snapshot had run elsewhere](../../journal/bugs/witness-vouches-for-the-id.md); [two old disks of five, from when there were four](../../journal/bugs/census-of-four.md) |
| H1 to H3 | two primaries under `hold`, in three ways |
| B7, C4, O3 | a reshape whose answer was lost began twice |
| B12, O14, G25 | a newcomer with a hung disk got its vote; a hung disk looked well; a `hold` that had handed a shard over declined it |

### After those fixes

Another tester repeated the check on **317e392**, beside other load. **No data was lost, no shard had two holders, and no answer was wrong.** Thirteen runs of the second checker held, among them those with an unread log.
Of seeds 921 to 932, seven passed. Porcupine ran out of time on two keys.

| seeds | what broke |
|---|---|
| 924, 925, 929 | B9, by waits of 3.3 to 5.9 s: [lagging-voter](../../journal/bugs/lagging-voter.md) |
| 932 | B9, by a wait of 2.6 s, with every server running for 50 ms in 450 |
| 927 | B10 and G27: calls were open for 2.45 s at a leader that lost large packets just after a squeeze |

A tester who aimed at the new [check of a witness](../../journal/bugs/witness-vouches-for-the-id.md) lost a write in three more ways, each after a reshape. Those were fixed in 52de664, and their scripts run again.

### Twenty seeds of 3a37854

Another tester ran seeds 9100 to 9119, once each, on a crowded machine. **No data was lost, no shard had two holders, and no answer was wrong.** Eleven passed. Porcupine ran out of time on five keys, and the checker missed one of 44 faults that were planted in its records.

| seeds | what broke |
|---|---|
| 9101, 9103, 9107, 9109, 9110, 9112, 9114, 9117 | B9, by waits of 2.1 to 6.5 s: [lagging-voter](../../journal/bugs/lagging-voter.md) |
| 9119 | B10 and G27: calls were open for 2.45 s, as in [held-open-in-slices](../../journal/bugs/held-open-in-slices.md) |

Ten more runs had real power cuts, snapshots of volumes, backups and restores, and others had `hold` under TLS and PostgreSQL. Safety held in those too. The verdicts above stand, but for these:
G24 broke with servers that were frozen for seconds ([runs-of-terms](../../journal/bugs/runs-of-terms.md)), and B9 by [a voter that was down during a reshape](../../journal/bugs/down-during-a-reshape.md).

Other testers again broke B2, B3, B18 and B19 with faults that were not in that record: [an original that came back still running](../../journal/bugs/original-returns.md), the stale notes of learners, and a stale copy that `vouch` accepted. Each has been fixed, and its script run again.

### Fourteen seeds of 1c09388

Another tester ran seeds 9300 to 9313. **No data was lost, no shard had two holders, and no answer was wrong.** Twelve passed, and 9303 and 9307 broke B9 by [lagging-voter](../../journal/bugs/lagging-voter.md), with waits of up to 5.9 s.
Nine runs with old disks, moves and power cuts, and others with `hold` and PostgreSQL, broke only what the known issues name. Porcupine ran out of time on four keys.
A tester who read the same commit lost a write to [the handover](../../journal/bugs/handover-replaces-a-later-run.md).

### Sixteen seeds of 67ea5d73

Another tester ran seeds 1 and 80101 to 80115, on three and five servers; the last two were on 1c6d472a. Two or three runs shared four cores of a very crowded machine.
**No answer was wrong, no shard had two holders, and no final reading lacked a write.** Seven passed. Porcupine ran out of time on eight keys, and 80102 and 80114 have no final reading.

| seeds | what broke |
|---|---|
| 80106, 80108 | B9, by waits of up to 4.5 s: [lagging-voter](../../journal/bugs/lagging-voter.md). In 80106 a call also waited 5.2 s in a reshape, and one was open for 2.1 s |
| 80102, 80112, 80114 | waits, and lapses of leases of 3 s, with 8 to 10 servers under `strace`. In 80102 and 80114 a reshape was not begun in time, and the checker then deleted voters' disks. In 80114 a shard was also vacant for 6.7 s, beside a traced leader and an election |
| 1 | among seven servers in quick overlapping faults, waits of up to 11 s, calls open for 2.4 s, and a shard vacant for 7.9 s. In the final reading, waits of 4.1 s and calls open for 2.9 s, which were not traced |
| 80109, 80113 | B9 and G20, by 2.3 s as a flooded leader was lost; B9, by 2.1 s in the final reading |
| 80110 | G22: large JSON reads deposed a sound leader once. It stayed through two more such floods |

As a control, the episode of 80102 was played twice on 131e656d and twice on 67ea5d73, side by side. It ended with deleted disks both times on the first, and once on the second, where leases of 10 s lapsed too. The other run had waits of 3.5 s and three lapses.

Scripts beside that record checked what it does not cover. All held.

| what | how |
|---|---|
| reads at followers | On three and five servers, 12,600 writes were each read back at every server that would answer, as were grants, releases and 1,200 revokes. Meanwhile the leader was killed 55 times, all servers were killed 16 times, and one was frozen 30 times |
| `retire` and `pause` | 714 shards were retired and 19 were paused during those faults |
| backups | Eight were taken just after a follower had thawed or the leader had been killed. Each was restored, and had every write that was acknowledged before it began |
| older nodes | `tenure hold` and the Go client of 6f57596e kept their leases while servers were killed, and won them after a failover, a restart, a move and a drain |
| older data | Directories of 6f57596e and 131e656d, stopped or killed, opened with all their 7 nodes, 219 leases, 450 candidacies and 1,021 keys, and gave those to a newcomer. Their backups were restored whole |

## The list

It was taken from the project's requirements and from its documents at e249da6. The ids are stable, and the list is frozen.
**Where a document is weaker than the brief, the brief binds**; such places, as they were at that commit, are marked "weaker".

Sources: *brief* the requirements for which Tenure was built; *rule* its owner's standing rule; *interface* the required command line and API; *guar* [guarantees](../../docs/guarantees.md); *node* [writing a node](../../docs/use/writing-a-node.md);
*prod* [production](../../docs/operate/production.md); *resh* [reshaping](../../docs/operate/reshaping.md); *dis* [disasters](../../docs/operate/disasters.md); *run* [the runbook](../../docs/operate/runbook.md);
*X.proto* [the API](../../api/tenure/v1); *godoc* the `client` package.

### Assumptions

- **A1** Every monotonic clock runs within 1% of true time, and a node's runs through suspend. Wall clocks matter only to certificates and restores.
- **A2** A holder acts only while `Held` (or by the nine rules of *node*) and stops within its margin. A running process is never duplicated.
- **A3** What `fsync` reported is on the disk.
- **A4** At most a minority of each configuration in force has a lost, damaged or old disk at a time.
- **A5** Servers are not malicious, and keys have not leaked.
- **A6** The needed majorities are up and connected, and the caller can reach them.
- **A7** Before a restore or a recovery, every old server is stopped for good; the new leader's wall clock is not behind an earlier restore's.
- **A8** Under `hold`: the stop hook works within `--stop-time`, `hold` or its watchdog runs, and hooks wait for the work that they hand on.

### The brief and the rule (these bind)

- **B1** An acknowledged grant or membership change is on disk on a majority of every configuration in force, and survives any minority's crash. (*brief*; A3)
- **B2** No two nodes ever hold one shard's lease at once. (*brief*; A1, A2)
- **B3** A shard's fencing tokens strictly increase. (*brief*)
- **B4** Any request that carries a stale token is rejected. (*brief*) Weaker: *guar* lets a late copy of an acquire renew a later lease.
- **B5** All servers apply configurations in one numbered sequence. (*brief*)
- **B6** One change is in flight at a time, and a second request is refused. (*brief*) Weaker: the same request attaches, and a repair gives way (*cluster.proto*, *resh*).
- **B7** Reads and writes are linearizable. (*brief*) Each page of a list is its own read; `describe`, metrics and views are exempt (*guar*).
- **B8** A server that cannot confirm that it leads refuses or redirects, and never answers from stale state. (*brief*)
- **B9** While the needed majorities are up and connected, requests complete within 2 s. (*brief*; A6) Weaker: *guar* and README except slow, starved or narrow-linked servers, sick leaders in a row, overload, lossy links, and a new leader beside a lagging voter.
- **B10** Otherwise requests are refused with a retry hint, and never answered wrongly. (*brief*)
- **B11** No membership change lets two majorities form: while it is in progress, decisions need a majority of the old set and of the new. (*brief*)
- **B12** New servers join as learners and get no vote until they have caught up, so that a newcomer never costs the quorum or the leases. (*brief*)
- **B13** A removed server that never hears of it does not stall renewals by calling elections. (*brief*)
- **B14** Nodes that were offline while every server was replaced find the cluster again, all at once, without harm. (*brief*) Weaker: it needs a discovery source or a retired server (*node*).
- **B15** The cluster grows, shrinks and is reshaped, among 3 to 7 servers, while it keeps serving, with no maintenance window. (*brief*)
- **B16** It carries 4,000 nodes, 120,000 shards, 40,000 renewals and 8,000 heartbeats a second over 2 GB, with the log growing by 20,000 entries a second. (*brief*)
- **B17** Killing, pausing, cutting off or restarting a node (a server or a database node) may cost time, but never a right answer. (*rule*)
- **B18** A node that comes back with an old or empty disk catches up before it votes or answers. (*rule*) Weaker: *guar* admits loss from a rollback below the file system while the other holders are away, unless `--restart=strict`; *pg* forbids an older copy.
- **B19** Data that was confirmed as saved is never lost. (*rule*; A3) Weaker: *dis* loses what a survivor or a backup lacks, once a majority is gone for good.

### Guarantees and the API

- **G1** An acknowledged metadata write is kept as B1 says, and outlives the lease. (*guar*, *meta.proto*; A3, A4)
- **G2** Only the holder writes metadata, under its live token and current incarnation. (*meta.proto*)
- **G3** A write with `if_revision` takes effect only at that revision (zero: absent), or else is `CONFLICT`. Deleting an absent key succeeds. (*meta.proto*)
- **G4** Every refusal but `OUTCOME_UNKNOWN` means that that copy had no effect. (*guar*, *refusal.proto*)
- **G5** Refusals about state (`HELD`, `STALE_*`, `NOT_FOUND`, `CONFLICT`, `RESERVED`, `CHANGE_IN_FLIGHT`) are linearizable reads. (*refusal.proto*)
- **G6** A write that is repeated with its request id takes effect once and gets the first outcome; beyond 1,024, or below `settled_below`, it is refused. (*guar*, *meta.proto*)
- **G7** A repeated registration (the last 16), stand, acquire or accept with a request id takes effect once; a late acquire never wins a second lease. (*guar*, *lease.proto*)
- **G8** No two grants share a token, and a token that was once stale is dead for good. (*node.proto*, *lease.proto*)
- **G9** A holder may act until 99% of the ttl after it sent its last successful acquire or renewal; a shard is vacant sooner only by release or proof of death. (*lease.proto*, *guar*; A1)
- **G10** A heartbeat that says `kept` renews every lease of the incarnation that had not run out; none says so while the sum differs or one of them is revoked; named tokens are renewed or listed as stale. (*node.proto*)
- **G11** A new leader's interim renewal is as good as any. (*guar*, *node.proto*)
- **G12** Once a revoke is answered, the token is stale to every call, whoever leads. (*guar*, *lease.proto*)
- **G13** A revoked shard falls vacant when the ttl has passed since the last renewal, never sooner; a change of leader does not start the count again. The node keeps its other leases. (*guar*)
- **G14** A node that is late for 3 s of the cluster's service has its leases revoked, and gets none until it has gone a second without a lapse. (*guar*)
- **G15** A registration supersedes the incarnation before, which can no longer renew, write or release, and whose leases run out. (*node.proto*)
- **G16** A deregistration, or a proof of death, ends only the incarnation that it names, however late or often it comes. (*guar*, *node.proto*)
- **G17** A silent node's leases run out about a ttl after its last renewal, and changes of leader do not prolong them once it is suspected. (*guar*, *prod*; A6)
- **G18** A healthy node keeps its leases through elections, reshapes, restarts and the illness of a minority. (README, *guar*, *prod*; A6) Weaker: *guar* admits 3 losses in 400 at a ttl of 2 s.
- **G19** Overload costs time and not leases; the servers are calm within seconds of its end. (*guar*; nodes keep to their credit)
- **G20** A read or write that the cluster cannot take is refused by its own client within a second, with a hint; one that may be shed ends within 2 s. (*guar*)
- **G21** With no majority nothing is renewed; when it returns, holders resume with the same tokens. (*guar*, *run*)
- **G22** A leader that cannot commit, whatever the cause, is replaced in about half a second if another could be elected; one that is merely busy is not. (*guar*, called an aim; B9 binds)
- **G23** Servers with slow disks, or under a CPU quota, elect a leader and keep it, and renewals then wait for no disk. (*guar*, *prod*)
- **G24** A watch gives the holders and then every change, in order and once; a resumed one goes on after its revision or is refused; a quiet one speaks twice a second. (*lease.proto*, *godoc*)
- **G25** A vacant shard with live candidates is kept for them, and goes to the furthest that answers, a holder that has just released it included, then by priority; one that is unfit or just revoked is passed over, and so is one that has had its tries, within a bound. Candidates that were away together are waited for, and none more than `max_lag` behind is chosen. (*node*, *node.proto*, [choosing](../../docs/operate/choosing.md))
- **G26** A move or a drain asks the holder to yield, and takes nothing away. (*lease.proto*, *node.proto*)
- **G27** Every call on a session is answered within 2 s, and a change of leader needs no new connection. (*session.proto*)
- **G28** A leader that lacks a caller's `stamp` refuses, and bars its node until `accept-loss`; `tenure_callers_ahead_total` is zero for ever. (*session.proto*, *prod*; A4)
- **G29** Requests beyond the limits (ttl, sizes, counts) are `INVALID`, and no request harms a server. (the *.proto* files)

### The Go client

- **C1** `Held` is true only while no other node can be granted the shard, even just after a freeze; the context ends a `Margin` before the deadline. (*godoc*; A1)
- **C2** `Remaining` is time in which no other node can be granted the shard, unless by this `Lease`'s release, `Close` or the process's death. (*godoc*; A1)
- **C3** A `Lease` that has ended stays ended; one that lapsed resumes as a new `Lease` with the same token if nobody else got the shard. (*godoc*)
- **C4** A call that fails has had no effect and never will, unless it matches `ErrOutcomeUnknown`; one that succeeds took effect once. (*godoc*)
- **C5** Every call ends: by a final answer, its context, or a ttl (at least 10 s for reads and writes). No outage ends a `Node`. (*node*, *godoc*)
- **C6** A release is tried until it succeeds; a grant that comes late, or that the node never heard of or was never given, is released. (*godoc*, *guar*)
- **C7** `Close` leaves every holder its margin, and then releases. `Drop` releases nothing. (*godoc*)
- **C8** Calls of `OnLease` for one shard never overlap, and an overrun is reported. (*godoc*)
- **C9** A `Guard` saves a token before it honours it, refuses lower ones for good, and lets one process have its file. (*godoc*; A3)
- **C10** A coroner releases only when the kernel says that the process and its children have exited, and after the margin; never for a freeze or a cut. (*guar*, *node*)
- **C11** A running node follows every reshape, saves the newest list within a second, and uses no server of another cluster or an older configuration. (*node*)
- **C12** A `Router` keeps itself current, and `Routes` is exact at its revision. (*godoc*)
- **C13** A client that keeps the nine rules of the page, such as the Python one, never shares a shard. (*node*; A1)

### Operators

- **O1** When a reshape returns, the old servers can be switched off that instant. (README, *resh*)
- **O2** A change goes on if the leader dies or the command is stopped, and finishes by itself once both majorities can talk. (*resh*)
- **O3** A change can be cancelled until it is joint, and the newcomers become spares; a refused reshape changes nothing; `--if-config` guards it. (*resh*, *cluster.proto*)
- **O4** A reshape does not need the server that it removes. A retired server disturbs nobody, and points callers to the current ones. (*resh*, *run*)
- **O5** A server with a wiped, damaged or copied directory needs no operator: it takes a new id, is swapped in, and votes once it has caught up. (README, *resh*; A4)
- **O6** After every server has lost power, starting them is enough. (*dis*; A3)
- **O7** Restarting one server never harms the data, and on SIGTERM no lease is lost. (*run*, *prod*)
- **O8** Data that was set aside is deleted only once a cluster is known to hold it, and no cluster is founded over it. (*guar*, *dis*)
- **O9** No flag founds a cluster: a server on an empty directory is a spare. (*prod*, *interface*)
- **O10** A backup holds every write acknowledged before it began, as of one revision; a failure leaves an earlier file alone; a damaged file is refused. (*dis*)
- **O11** After a restore no token, incarnation or revision is issued again, no shard is granted for 60 s, and old servers and nodes are refused. (*dis*; A7)
- **O12** `recover` keeps all that the survivor's log has and leaves its data as it was; `vouch` keeps everything. (*dis*)
- **O13** A failed sync or a full disk stops the server, which says why; an unknown format is refused and nothing is changed. (*guar*, *prod*)
- **O14** The status, the history, `/readyz` and the metrics are true: who leads, who votes, how many may fail, what is unled. (*prod*, *cluster.proto*)
- **O15** Every port uses mutual TLS; a role does only what it may, and a node only under its own name; plain text beyond loopback needs `--insecure`. (*prod*; A5)
- **O16** Certificates that are replaced are read within a second, with no restart. An unread log never stops a server. (*prod*)

### `tenure hold`

- **H1** The database is demoted or stopped before its lease can end. (*guar*, *prod*; A1, A8)
- **H2** The lease is not released while a promotion may still take effect. (*guar*, *prod*; A8)
- **H3** If `hold` is killed or frozen its watchdog stops the database, and releases only after a kill; if the watchdog is killed, `hold` demotes and releases. (*prod*)
- **H4** A node without the lease goes on demoting; none of this depends on the log's being read. (*guar*)
- **H5** No lease is taken or kept for a database that `hold` knows may not lead: a failing check, monitor, demote or stop hook, or a stray that runs. (*guar*, *prod*)
