# Carrying the failsafe's promises

[The failsafe](failsafe.md) says what a holder asks and what a sponsor answers. This is about what carries that: the berth, the connections, and the lab.

## The berth

A copy of the file has a lock of its own, so two running nodes could have one berth, and one could retract what the other goes on promising.
The first idea was to store the inode and the machine's id beside the number, and to compare them at each start. That needs a format, and a rule for a file that is torn.
Instead the number is a digest of the file's text, its inode, `/etc/machine-id` and the node's name. There is nothing to parse or compare, and whatever differs is simply another berth, which is always safe.

The host's name was left out, since a container gets a new one whenever it is made again. So was the device's number, which can change at a boot. A machine that is cloned whole, and keeps its node's name, escapes.

## The connections

| option | outcome |
|---|---|
| gRPC between nodes | Rejected by reasoning: several goroutines and buffers for each of 400 peers, for messages of 60 bytes |
| UDP | It has no TLS. A key from the handshake would be a protocol of our own |
| Dial when the outage begins | Every node of the fleet would make 200 handshakes in the same half second |
| A stream each way, with many asks in flight | It needs a writer, a reader and a bound on the backlog |
| **One ask at a time on a connection that is kept** | Chosen. One goroutine at each end, and only the newest ask waits |

A refusal is an empty frame, so silence always means a dead connection. An ask that meets one is sent again on the next. The same empty frame is the probe.
Both ends check the other's certificate as a caller's, so no node needs a new one. The holder requires the sponsor's name, the sponsor requires the ask to name its sender, and two teams' nodes refuse each other.

Tenure does not learn whether nodes reach each other, so a closed port shows only in the holder's log. Bans do not reach the port either. A banned node can go on asking, but its sponsors have retracted.

## The lab

With random placement 20,000 nodes have 4 million pairs. So replicas lie in circles of six, dealt out in turn so that a zone or a rack takes a part of many.
A circle spans zones, and so processes. Promises therefore go over one connection between each two processes, made between their first nodes' addresses, so that the lab's firewall cuts them with no further code.

The judge could have worked each deadline out from recorded asks and promises. That is 200,000 entries a second, and repeats the client's rule in the judge.
It takes the node's own claim instead: one entry when promises move a node's deadline on, and one for each lease that lapses. A node that claims too much then shows as a second holder.

## What was measured

All of it ran on three cores of a crowded machine, which the servers shared with the fleet. Each is one run of `workloads/fleet/outage.yaml`, scaled down to 100 shards a node, with `--style riding`.

| nodes | outage | failsafe | outcome |
|--:|--:|---|---|
| 600, with TLS | 15 s | no | all had resumed 1.9 s after the servers' start |
| 1,000, with TLS | 30 s | no | 3.4 s |
| 2,000, with TLS | 60 s | no | **5.7 s,** of which 3.7 went to starting and electing |
| 600, under quorums | 20 s | yes | no lease lapsed |
| 2,000 | 30 s | yes | no lease lapsed, but the run was void: the fleet filled its cores |

No shard moved in any. During an outage 2,000 nodes use 1.5 cores without the failsafe, much of it to dial dead servers, and 2.7 with it. A profile showed no one cause of the difference. So 20,000 nodes need about 27 cores, or many machines.

Another run had 300 nodes and 20 handovers a second, through a lost zone, two cuts, a pause and an outage. Each failover took within 0.06 s of its time without the failsafe, and there were never two holders.
Three leases lapsed in the outage. They had been granted 0.11 to 0.26 s before it, and had no sponsors yet. So a workload that is to lose none has no handovers.
