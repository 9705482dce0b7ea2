# Sound leaders that are late, and servers that are half there

## The problem

At full size, `three-regions.yaml` had three elections in one run of two, and took 17 s to lead the lost region again. `dense-waves.yaml` changed its leader with no fault ([auctions](../leases/auctions.md#other-shapes)).
Two regions that lost only their link to each other kept a request waiting for 2.9 s. The logs of those runs were not kept. All runs below are small, and were on three cores of a crowded machine, with the leader's waits traced.

## A new leader starts slowly

With 300 nodes and 6,000 writes a second, one new leader's first entries took 0.70 s to commit, while its ReadIndex rounds took the usual 0.15. It had 1.9 MB to send, on connections that had been idle.
We take that for TCP's slow start. The limit was 0.5 s, and every successor has the same backlog and the same idle connections. Two accusations are put down to ill servers before any limit doubles, which makes three elections.
But the two servers that may be ill were the two that had died. So **a leader has a second while every server that is left is needed** (`View.bare`). In the simulator, with entries held for 0.7 s, the rule turns three terms into one.

It costs half a second when a server beyond the minority falls ill, where nothing is promised.

## A mass event makes turns long

With 60 dense nodes and 200,000 shards, the leader's turns took up to 0.44 s while quorums were set, and 0.2 s in a drain. No leader was deposed at that size, so **the cause at full size is inferred, and not shown.**
The allowance for saturation goes by late pulses, which a busy loop on a machine with idle cores does not have.

| option | why or why not |
|---|---|
| Judge a leader by its progress, and not by the age of its work | A leader on a lossy or narrow link trickles, and each of them would stay for 1.5 s. |
| Count long turns as lateness | That also lengthens the limit on silence, so a leader that lost power would be noticed late. A starved leader has long turns too. |
| Allow for the bytes in the log | Ordinary writes are 6 MB/s, so the allowance would always be in force. |
| **Allow half a second while the log changes over 4,000 shards a second** (`Table.Burden`) | Every server sees the same log, so no gossip is needed, and an ill server cannot claim it. |

A leader that hangs in a mass event now holds up writes for up to 1.3 s, and not 0.8. One that dies is noticed as soon as before. The turn that *begins* an event has no allowance, since nothing is in the log yet.

## Two regions lose their link

East has the leader, and is still a majority with far. The servers of west hear far, so they do not report a lost quorum, and have no leader. Their nodes wait 1.2 s, and then dial, perhaps east first.

| `regions-lose-a-link.yaml`, with 300 nodes | longest wait | renewals' p99.9 |
|---|---|---|
| before, one run | a write was given up at 4 s | 2.34 s |
| the leader hands over to a server that hears all, two runs | 2.47 and 2.25 s, both reads | 1.06 and 1.13 s |
| and a read that has waited for an election goes straight to the leader, two runs | 1.82 s, void for the tool's lateness, and 1.94 s | 1.11 and 1.24 s |

Those reads had asked the new leader for an index, waited a quarter of a second for their server to catch up, and only then gone to the leader, too late for their 1.5 s. The lookup of 2.3 s in `three-regions.yaml` may have been the same.
The margin is thin. Half a second goes on making sure that the lost voters are not simply dead.

The first handover did not look at distances. It then moved leaders for one cut link within a region, where nodes need no help, and three scripts failed. It also trusted the last gossip of a frozen server, and five worlds of 40 had long runs of terms.
To relay through a neighbour would need no election, but tickets, seconding and notices all assume one hop. To have nodes dial sooner would send a third of the fleet to one server at once.

## A lossy server, and a starved one

`half-dead-server.yaml` and `starved-beside-dead.yaml` showed nothing with 300 nodes, before or after these changes. No lease was lost in five runs, of which one was void. The longest waits were 0.26 to 1.48 s and 1.20 to 1.68 s.
One of those runs lost 15% of its packets, and not 40. The 298 leases that a lossy server once cost may need the handshakes of a large fleet, so that remains to be run at full size.

With 1,500 nodes, TLS and 30% lost, the first run **crashed the leader**. Its writer of the state looked at its limit of 50 ms before the first update, had been kept off the CPU for that long, and then took the last of no updates.
It now always writes one. That run went on with a majority that needed the lossy server, and lost 7,497 leases, as in [stuttering-majority](../bugs/stuttering-majority.md). The next lost none, and its longest wait was 1.5 s. Both were void for the tool's lateness.

## A power cut and one cut link

Each end of the link awaited the other's word on its disk. But a new run counts for nothing until it is seated, which is why a leader's word was already enough. The word of a member that hears every voter now is too, since that can hold a census.
Seven seeds of 30 still waited: the server in the middle had not rebooted, and so took no tail from the longest log. It now does while it wants a census.

## Judging by trial

The commit "Try judging leaders by their rivals' trials" has this. Every server sends each other 2 KB every 100 ms by the lane of entries, and gossip echoes it. A server's trial time is that round trip to a majority, plus their disks' delays,
and it falls at half the rate of time. A leader is allowed half a second and a multiple of its quickest rival's. That replaced the doubling of patience, `toBlame`, `disksFor`, `excuses`, the lapses and the rule for choked leaders.

| hostile clusters | broke a rule | slow sound servers: longest time without a write at p99 | ill, with quick sound servers |
|---|---|---|---|
| learnt limits | 0 of 6,875 | 10.4 s | 0.71 s |
| trials, times four | 3 of 825 | 14.3 s | 0.71 s |
| trials, times six | 9 of 2,750, all by runs of terms | 17.4 s | 0.71 s |

At four it cured [patience-outlasts-its-cause](../bugs/patience-outlasts-its-cause.md) and [sick-leaders-in-a-row](../bugs/sick-leaders-in-a-row.md), and broke 14 stories and 4 scripts. It was not kept. The failures were not traced, but these are likely causes:

- A trial is one step, and an election is six, each with its own chance of a slow sync or a pause. With no doubling, nothing ends a run of bad luck.
- A trial that is remembered is a learnt timer again, and stories of past pauses failed. One that is forgotten deposes the leader that was waiting for a server which has just thawed.
- A trial has none of the leader's load, so it would make the first two problems of this page worse.

It came close with little tuning. The next try should keep the doubling for candidates only, and use trials to order them. It also needs a rule for peers that echo nothing, during an upgrade.

## A census that asked a dead run

Seed 4067 of the simulator found a sound majority that waited after its operator had done all that was due. A server had restarted while another was paused, and heard from that one only a late message of a run that had ended.
Its census asked that run, so every heir took it for a copy, and doubted the seated one. The guard against that needed to have met two runs of the other. A census now asks a run that has no seat only once that has heard the present process.
The test is that seed, so it stops showing this whenever the simulator's draws change.
