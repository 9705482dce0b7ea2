# Replicas in the lab

**The lab's replicas are never ticked, and send each other nothing. A position is computed, when it is asked for, from a few events in memory that a machine's processes share.**

## The problem

No workload gave a position. So every figure for a failover was that of nodes whose replicas cannot lag, and no run could show a lost write. A trial with positions took 11.0 s to grant a lost zone again, against 5.4 without.

The replicas had to cost next to nothing. There are 6 million of them in `large-fleet.yaml`, and the load generator already voided two runs in three at that size. A shard's replicas are in different processes, any of which may be frozen or killed at any instruction.

## Options

Only the last was built. The figures are arithmetic.

| option | why not |
|---|---|
| Each holder sends its standbys its position. | At ten updates a second, that is 40 million a second. |
| Each node follows Tenure's map, as a router does. | It makes 20,000 more watchers, and the truth would then depend on the system under test. |
| Processes tell each other of promotions, leases and faults over sockets. | A lost zone is 1.3 million messages at the worst moment. A late one makes a standby's position wrong, and the judge cannot tell that from a bug. |
| The judge works out all positions afterwards. | The nodes must tell Tenure true positions during the run. |
| **A shared table of events.** | A shard's replicas must be on one machine. |

## The table

A promotion appends a record of 56 bytes: the token, the time, the holder, and what each replica had at that moment. One compare-and-swap makes it the shard's latest. A renewal stores the lease's new end, and a heartbeat that keeps all leases stores one number for the node.
The lab appends each kill, pause and cut to the node's own list. Nothing is locked, so a process that stops anywhere blocks nobody.

A standby's position is then the holder's as it was one lag before the two were last up together. `position`, in `verify/lab/replication`, is the whole rule.

On many machines, each has an even part of every group and zone, and a shard's replicas are drawn from one machine. Each machine is thus a small copy of the fleet, and a lost zone is a third of each.
The price is that a node's peers are a few hundred nodes, and not all. Two dead nodes share a shard as often as before, since a group is the same share of every machine.

## What the judge trusts

Each promotion records where the winner's data ended, and the last write that the holder before it had confirmed. The judge follows those from reign to reign, and counts each missing write once. No word of Tenure's comes into that.

No replica loses its disk, so a rule that forgot about restarts would lose nothing here. The judge therefore also counts the members that were asked before each grant, and fails one that had too few.

## That the judge can fail

Tests spoil a sound record in each of these ways. We also ran 600 nodes and 60,000 shards under a quorum, against servers with planted bugs. A third of the nodes and the leader lost power.

| server | verdict | lost writes |
|---|---|--:|
| as it is | pass | 0 |
| it picks the replica that is furthest behind | fail: 19,735 shards lost writes | 1,320,335 |
| one member's answer is enough, with replicas placed at random | fail: 8,803 shards were granted early | 293,344 |

Our first planted laggard passed. It took the comparison out of the rule, and the choice among the rule's winners still preferred the furthest.

## Choices that favour Tenure, and those that do not

- **A holder that stops by plan has sent all its writes.** They reach the standbys after their lag, even if the holder dies meanwhile. Otherwise about five of the 200 handovers a second would be caught by a lost zone, with a final position that no survivor can reach. Those shards would rightly wait for the zone, and no run could pass.
  We could instead have had the holder wait for a standby before it released. That would have hidden how soon Tenure notices that a standby has caught up.
- **A holder's other readings are not sent ahead.** If it dies within 200 ms of a reading for a quorum, the shard waits for it, and that counts as unled.
- **A node in the target of a cut replicates with nobody,** even if the cut is only from the servers.

## A wrong guess

We first meant the old holder to decline its shard once after a handover, as it does without positions. But it is then the furthest replica, and wins the shard back when it is asked again. It now declines for a second.
