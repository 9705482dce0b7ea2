# Three regions

## The problem

`three-regions.yaml` has five servers in three regions, with round trips of 66, 80 and 146 ms, and the leader's region loses power. Its first run, with 6,000 nodes, lost no lease and left shards
unled for 6.9 s. But 689 requests were given up, a write waited 3.5 s, and the longest renewal 2.2 s. All figures here are from single runs on a shared machine, or from the simulator.

The least that the loss can cost is set by the survivors, which are 146 ms apart. Noticing takes 135 ms. Gossip, a vote and a first commit take three and a half round trips, so a leader is in office after 0.66 s.
A far node's call takes 0.3 s, and one may be lost just before its end. So the longest wait cannot be much under 1.2 s, and some renewals take about 1 s.

## Causes

| cause | how it showed | change |
|---|---|---|
| Homes were chosen by hash alone. One node in ten had both in the lost region, waited 1.2 s before it dialed, and then paid three round trips for a session | the simulator had waits of 1.7 to 2.2 s, after elections of 0.46 or 0.66 s | the first home is among the nearest voters |
| A link was dialed when it had something to send. Two followers had no lanes for entries or relayed calls, and a dial is 440 ms | from election to office took 0.64 and 1.0 s on real servers. The limit is 0.5 s, so the new leader was accused, and refused the calls that waited for it. The simulator has no dials between servers | all lanes are open while the Control lane is |
| An answer that had waited for the election made its session look slower than one that had died with the leader, whose estimate was older | two seeds of twelve had a release that went to a dead server, and took 1.95 s | only an estimate from this term can beat a session |
| When one of a node's two servers was elected, its calls moved to the other for being a follower, though that had died | a stale write took 2.08 s on real servers with all the other changes, and 8 of 32 simulated runs had waits of 1.1 to 1.8 s | a server that the leader calls silent comes last |
| A read or write that was 1 s old was refused as if it had stood in a queue, and a read that had been sent again was given up at 1.5 s | a read ended unknown after exactly 1.5 s | the time before a leader won does not count as a queue, and such a read has 1.9 s |

## What each gained

| | longest wait, east lost | west lost |
|---|---|---|
| simulator, six seeds each, before | 1.74 to 2.16 s over both | |
| a near home, and the change to refusals | 1.23 to 1.98 s | 0.71 to 0.88 s |
| and only this term's estimates | 1.22 to 1.27 s | 0.71 to 0.88 s |

| real servers, 600 nodes and 6,000 shards on two cores | longest wait | renewals: median, p99, p99.9 | unled |
|---|---|---|---|
| before, with the loss at 8 s | 2.64 s | 207, 887, 1,660 ms | 6.2 s |
| a near home, open lanes and the change to refusals, with the loss at 18 s | 1.41 s | 151, 518, 972 ms | 5.8 s |
| all but the rule for silent servers, with 30,000 shards | 2.08 s | 173, 475, 922 ms | 6.0 s |
| all, with 30,000 shards | 1.62 s | 152, 446, 779 ms | 6.0 s |

The open lanes and the change to refusals were not measured by themselves.

## Options that were not built

- Labels for regions would need no search, but operators would have to set them on every node and keep them true.
- A shorter wait before dialing would have the whole fleet dial in every election.
- Dialing every voter at the start would find the nearest at once, and more than double a restart's handshakes. Counting an untried voter as near costs nothing where the first home is near.

## A new leader's lanes start slowly

At full size the workload [then failed](full-size-runs.md), with 9.7 s unled and four changes of leader. We logged every envelope that the survivors received. The new leader was accused of getting nothing done 0.53 s after it took office.
Its first entries held all the writes that had waited for the election, 570 KB, and took 0.6 s to reach the far voter. The lanes between west and far had been open but idle, so TCP was in its slow start. A second election also starts the count of the dead nodes' leases again.
The smaller runs above had too few writes to show it.

It was no regression. The simulator's links can now start slowly (`Link.FirstWindow`), and there `0faa6d88` and `e5991674` both need two elections in twelve seeds of twelve, with waits of 3.0 to 4.3 s and 3.9 to 5.0 s.

| cause | change |
|---|---|
| A leader's work might wait half a second, however long its links | eight of its least round trips are not counted |
| For its first 5 s a leader allowed for no distance in judging overload. Far renewals took 293 ms against a target of 200, so each node's window of writes fell to one | it uses the least round trip from the start, and the other measure is gone |
| The far voter lacks the last entries. Raft learns that from a rejection, a round trip later. The leader then took office just as the far renewals' poll ended, and they were polled again | the leader starts from where that voter's gossip says its log ends |
| An envelope held up to 2 MB, so the oldest renewals waited two or three round trips for the newest | envelopes hold 32 KB |
| A write that would have committed at 1.6 s was given up at 1.5 s, and its retry joined the back of the queue | a call's time follows the links as it does the disks |
| Linux widened the receiver's window only after about three round trips | each lane's receiver asks for 2 MB at once |

In the simulator, with twelve seeds and a first window of 64 KB:

| changes | elections | longest wait, s | calls refused |
|---|--:|--:|--:|
| none | 1 or 2 | 1.80 to 4.44 | up to 3,167 |
| the first, second and fourth | 1 | 1.47 to 1.80 | 0 |
| those without the first | 2 to 4 | 2.07 to 3.60 | up to 432 |
| those without the second | 1 | 1.47 to 1.80 | 299 to 3,405 |
| those without the fourth | 1 | 1.58 to 1.82 | 0 |
| those with the fifth | 1 | 1.47 to 1.51 | 0 |
| the same, where the far voter lacks entries | 1 | 1.63 to 1.68 | 0 |
| and with the third | 1 | 1.47 to 1.51 | 0 |

The first change allowed four round trips in those runs. On real servers, on a shared Xeon, with all 6,000 nodes:

| changes | run | elections | unled, s | longest wait, s | renewals' p99.9, ms |
|---|---|--:|--:|--:|--:|
| none | servers of two cores | 2 | 8.33 | 2.85 | 1,082 |
| the first | the same, cut to 16 s | 1 | 6.52 | 3.15 | 1,264 |
| and the second and fourth | the same | 1 | 6.25 | 2.13 | 1,121 |
| and the third | cut to 13 s and 120,000 shards; three runs | 1 | 5.95 to 6.25 | 2.04 to 2.27 | 1,012 to 1,044 |
| and the fifth | the same | 1 | 6.04 to 6.18 | 2.10 to 2.37 | 1,033 to 1,144 |
| the same | the file unchanged, on 18 cores | 1 | 6.10 | 1.96 | 904 |
| all six | the same | 1 | 6.02 | 1.80 | 933 |
| with the fault below | the same | 1 | 6.83 | 1.52 | 816 |
| again | the same | 1 | 7.12 | 1.30 | 846 |
| with that fault mended | the same, on 16 cores | 1 | 6.09 | 1.65 | 824 |

A short run has fewer renewals, so its p99.9 is higher. In those of 13 s the fleet had only just started. Their longest waits were at single nodes, which we take to have had no near home yet.

All five runs of the unchanged file passed, and none met the aim of 6 s. In two of them the first grants came 1.2 s later, because the new leader had started the dead nodes' counts again. [A new check for resumed servers](bug-resumed-server-forgets-renewals.md) adds up the
intervals between gossip, and a candidate's were 15 µs out: its envelope had been begun before the flush. They now go by the envelope's clock. With 150 nodes, the first grants then came 3.6 s after the loss, and not 4.8.

**Cost.** Where a majority is 146 ms away, a leader whose entries are lost may be given 1.7 s and not 0.5. Under a flood, three servers of one core took 142,000 to 149,000 writes a second before these changes, and 143,000 to 145,000 after.
Those were three runs each, in turn, and the lab was late in four.

**Tried and not kept.** Routing the parked calls by age gained nothing in the simulator. Keeping the election's backlog out of the measure of overload saved up to 51 refusals at a first window of 14 KB, but nothing at 64 KB.

### Real networks start more slowly than the lab

The lab's packets are 64 KB. We sent 500 KB and then 2 MB a second down an idle connection with a round trip of 146 ms, once in each case. These are the milliseconds until 600 KB had come.

| MTU, congestion control | as it was | with the wide window | after 2 MB had been sent 4 s earlier |
|---|--:|--:|--:|
| 65,536, BBR (the lab) | 949 | 451 | 146 |
| 65,536, CUBIC | 871 | 393 | 233 |
| 9,000, BBR | 870 | 679 | 127 |
| 9,000, CUBIC | 1,171 | 680 | 504 |
| 1,500, BBR | 1,111 | 1,055 | 152 |
| 1,500, CUBIC | 1,982 | 1,982 | 1,016 |

So **the wide window gains nothing at an MTU of 1,500,** where the sender's window is the limit. These figures are why a leader is allowed eight round trips and not four. With CUBIC even that may be too few.
Warming each lane would help everywhere. We did not build it: the padding would delay real entries on a thin link, and wedge the renewals' lane on one that loses large packets.

## What is left

With a first window of ten Ethernet packets the simulator has one election, but waits of 1.90 to 2.25 s. `TestWritesKeepThePromiseThoughTheNewLeadersLanesStartFromTenPackets` shows it. The workload has not run on real links between regions.

`region-paused.yaml` freezes both servers of the leader's region while its nodes run on. It passed one run, with a longest wait of 1.63 s, and failed the next: the election took 1 s instead of 0.5,
and a far node's read was given up at 1.9 s. Why that election was slow is not known. In the simulator, nodes with both homes in the frozen region wait up to 1.65 s, because they must dial.
A second home that is never in the first one's region should cure that. But a node learns distances only by dialing, so in a single region it would try every server for nothing.

Three more runs, with servers of one core on a shared machine, passed with 1.96, 1.77 and 1.77 s. We traced the two slowest calls. Their nodes had both homes frozen, and began to dial only after 1.2 s,
when the second had been silent for its time too. The thaw came before the handshake ended, and the thawed follower took up to 0.5 s more to answer.

A node needs up to half a minute to find its nearest server, and does not remember it across a restart. A node with no server in its own region may still have both homes in one region.
A node so busy that it sees 30 ms on a local connection may try a third server for nothing.
