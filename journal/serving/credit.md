# Overload that ends when its cause does

**A node has at most two late renewals on a session, and merges the rest. Each delivery carries credit, which follows delay, and the node refuses for itself what
has none.** Servers that run for a tenth of the time now lose no lease, where they lost 103,156 of 120,000. We also built refusal by delay alone. It keeps the
leases as well, but starves any write that must get through.

## The problem

At 254aa6c the brief's own load failed four runs of four on machines of four cores, and one run lost 283,811 leases. With every server at a quarter of its CPU for
15 s, up to 186,063 were lost, and one cluster was still collapsed 35 s after the CPU came back. In each second of that the leader read 37,000 relayed renewals
and answered none in time, while it went on serving 17,000 reads and writes. The loop that kept it so:

1. A follower gave a call up after 1.5 s, and the leader still served it, in order. The relay had no bound.
2. The follower's `NO_QUORUM` made the node suspect the session, send everything again, and dial. That was 78,000 copies and 490 handshakes a second.
3. Renewals had no window, and fell due at 40,000 a second whatever became of the last.
4. The loop chose evenly between relayed renewals and relayed writes.
5. A refusal cost about what an answer did, and 4,000 nodes drew over 18,000 a second.

Five patches to that design, together, had still lost as many leases under a harder squeeze. No window helps once renewals alone need more CPU than there is.

## The design

**Renewals merge.** Each is still an operation of its own from the moment that it falls due, so the lab times it from then. But while its session has owed one for over
25 ms it waits in the node, and all that have waited then share one call. Only a heartbeat may be added to a late session, and only as the second. We wanted one, which
gives the shortest queue. But a lease would then have to outlast two round trips, and not one and a half.

**The gap.** Merging bounds the queue and leaves the server at 100%, since renewals are now elastic and take whatever there is. Writes got nothing: in the simulator none
was served for ten seconds. So a server whose sockets or inbox have stood more than 10 ms behind for 100 ms asks for a gap between messages, of up to half a second. That turns
48,000 renewals and heartbeats a second into 8,000 messages, and refuses nothing. The node could have inferred the gap from its round trips, with no change to the protocol.
But a distant zone or a slow disk looks the same from there, and the server knows which it is.

**The window.** If calls are slow all the same, the leader narrows how many reads and writes each node may have open, down to one, and its replies tell the followers.
A window is the same for all, so the busiest nodes give way first. We had meant to give each follower a credit of its own for what it relays. It was not needed: the
sessions' windows already bound that.

Both follow the *least* delay in an interval, as CoDel does. That is what lets a server under a quota, which is frozen for 80 ms at a time, tell its pauses from a queue.

**The node refuses.** A call that may be shed fails at once if it has no credit, and any other after a second, with a hint. The refusal costs the servers nothing.

**Slow is not dead.** A server that has been serving others refuses an overdue call as `OVERLOADED`, and not as `NO_QUORUM`. A session that has lost a trial and still
answers counts as a session, so nobody dials. Slowness that lasts is believed after two answers.

**One inbox, and one deadline.** Relayed calls wait with the direct ones of their class. They carry their age, by the leader's own clock as the follower last heard it, and
the leader admits no read or write with less than a third of its time left.

## Credit against refusal by delay

The other design is `1b102f3`. It has all of the above but the gap and the window. In their place the server refuses reads and writes at random as it reads them, the more the
longer that delay has stood over the same targets, and the node obeys the hint.

These are `workloads/squeeze.yaml` on real machines of four cores with mutual TLS, and every server running for 10 ms in each 100. That is harder than the workload's own fifth. A and B
are two sets of machines, and every run is listed. How fast a virtual machine is varies by a factor of two from one to the next, and from minute to minute.

| design | set | leases lost | renewals, p99.9 | longest wait | writes served a second, over the run | verdict |
|---|---|--:|--:|--:|--:|---|
| 254aa6c | A | 103,156 | given up | given up | 13,000 | fails |
| refusal by delay | A | 0 | 1.1 s | given up | 13,500 | fails |
| | A | 0 | 1.0 s | given up | 13,500 | fails |
| | B | 0 | 1.3 s | given up | 13,400 | fails |
| credit, with a fixed intake | B | 0 | 1.3 s | 2.3 s | 15,300 | passes |
| | A | 0 | 2.2 s | given up | 13,700 | fails; see below |
| **credit** | A | 0 | 1.0 s | 1.3 s | 17,000 | passes |
| | B | 0 | 3.1 s | 7.4 s | 14,300 | fails on waits |

The 35 s outside the squeeze would by themselves make 14,000 a second, so refusal served next to none during it. It cannot tell the one write of a quiet node from the
thousandth of a busy one, and each refusal uses CPU that a write could have had. Its renewals are as quick, or quicker, because it gives them everything. In the last row the
leader's machine could answer only about 7,000 calls a second. Its queues drained within 8 s of the squeeze's start, and it was calm 2 s after the end.

## Wrong guesses

- **That renewals come first if each turn takes 2,048 of them and 256 writes.** A starved server has only eight or so turns a second. Writes then queued in the inbox for 8 s, behind
  others that had long expired, and none was served. A turn now takes as much metadata as it took of the rest.
- **That the sockets are where a server falls behind.** On a machine with cores to spare it is the loop. The gap now follows the inbox too.
- **That a write which is refused after a second is its caller's to deal with.** One that has waited through a long election is too old when a leader appears, and a third of an outage's writes
  would have failed at its end. The client now asks once more. It asks for a read again and again, because a node that reads many large values at once is refused for its own unread answers.
- **That the halving window was only for overload.** It had also paced the reads that were refused for their node's unread answers. Without it 64 large reads were all sent again after each hint, and 992 copies were
  read in vain. They now come back by a slow start. Our first lost count of a copy that came to nothing, and stranded the reads behind it, in 4 of 20,000 simulated seeds.
- **That a fleet's return is a matter of credit.** With 1.2 million shards, writes waited for seconds behind the returning nodes' stands in the log, where no window on writes could help.
  Registrations and stands now enter the log only as fast as they leave it (`leader/enrolment.go`).
- **That only the disks need allowing for.** With the servers 220 ms apart, a relayed write took longer than its target on an idle cluster. The window fell to one for good, and a node's
  20 writes a second were refused. The targets now allow for two round trips to a majority. That is the least of the last five to ten seconds, as in BBR, so a queue does not excuse itself.

## What it costs

While a server asks for a gap, a renewal by name waits for up to that long, and so does each call of a caller that sends one at a time. On a leader that is only just too slow for
`main-job.yaml`, the median renewal took 60 ms and the p99 260 ms, with a quarter of them merged.

## What was deleted

| | |
|---|---|
| refusal at the socket, the poller's "saturated", and each session's exemption from it | credit says the same for nothing |
| `shed` in the protocol, and the quarter of the room that such calls had | only the node need know |
| the halving window | the server says what the window is |
| overflow, which sent every other renewal by a follower | a crowded leader is now sent fewer |
| one renewal's overtaking another for the same tokens | merging covers it |
| the loop's two channels for relayed calls | they share the inbox |

Four bounds remain, for callers that ignore their credit. Trials remain, since only they can tell one dead server from a slow cluster, but a trial now sends one heartbeat and not two.
