# A flood of small writes

## The problem

`workloads/fleet/overload.yaml` offers five times what the cluster can take in values of 16 KB, and passed. But one benchmark of small
writes had lost 8,294 leases. That run was void, since the machine was swamped, and it would have been easy to blame the machine.

The lab cannot send five times what four cores take in small writes. So we gave the servers two, and offered 350,000 a second for 18 s
(`workloads/fleet/flood.yaml`). **101,597 of 120,000 leases were lost.**

## The causes

- **The queue was where no bound could see it.** Admission control begins after a call has been read and decoded. With small writes, reading
  is what gives way. The backlog stayed in 4,000 sockets, up to 1,024 writes in each, and every renewal waited behind its node's.
- **A hint only postponed the backlog.** A node obeyed it, and then sent all of its writes again.
- **The leader took its own lateness for the nodes' silence.** It marked them. A marked node cannot renew until an unmark has been through
  the log, so renewals now waited for the very thing that was overloaded. Looking again and again at those that waited took over half of the loop's time.

## The options

| | |
|---|---|
| a second connection for renewals | twice the sockets and handshakes, and the poller would still have to choose which to read. Not built |
| the node limits its writes when they are slow | a slow disk or a distant zone looks the same, and a busy node would be throttled for ever. Not built |
| **the server says so, and the node halves** | one signal, which is already in the protocol |

So a poller that has not caught up for 100 ms refuses reads and writes as it decodes them. A refused node halves the number that it has on its
way, and adds one for each round trip, as TCP does (`holder/calls/aimd.go`). And the leader marks nobody while an entry has waited 250 ms:
marks only save time after an election, so they can wait.

## The numbers

One run each, on a shared VM. The lab was itself late in all but the first, so those are void as measures of waiting; leases are judged regardless.

| | leases lost | longest renewal | writes served a second, over the run | back to normal after |
|---|---|---|---|---|
| before | 101,597 | over 10 s | 20,000 | 6 s |
| the three changes | 0 | 2.0 s | 57,000 | 8 s |
| and writes that ask to be shed do not queue behind the throttle | 0 | 2.0 s | 37,000 | under 1 s |
| and the poller notices within a pass, not after three | 0 | 0.47 s | 47,000 | under 1 s |

The second row was a wrong turn: throttled writes piled up in the nodes, and the overload outlived its cause by longer than before.

With writes that are never shed (200,000 a second, before the last row's change) no lease was lost and renewals took up to 0.6 s, though there was one
needless election. With servers of one core and 200,000 a second no lease was lost either, but a renewal took 2.1 s.

A client in another language gets the refusals, and must do its own halving.

## Writes that may not be shed

`flood.yaml` then lost no lease, but failed its limit on the longest wait: 2.17 s against 2. That was a write that may not be shed, sent early in the surge.
We took it for queueing in the node, and meant to send such writes first. But the server could not tell it from the flood, and would have refused it wherever it stood.
[Spreading](narrow-links.md) then made renewals worse, since a follower relayed them behind its share of the flood. One run each, on a shared VM:

| | longest renewal | longest wait |
|---|---|---|
| spread | 1.0 s | 2.09 s |
| and reads and writes are relayed on a lane of their own | 0.73 s | 1.72 s (void: the lab was late) |
| and a call says if it may be shed. Those get a quarter of the room, and a swamped server lets one of the others through for each session in 250 ms | 0.39 s | 0.74 s (void) |
| the same, with the VM to itself | 0.20 s | 0.43 s |

Refusals now come back so fast that the lab often cannot keep up with its own flood, and the run is void.

## One policy, and the simulator runs it

By then calls were refused in five places: as they were read, at the inbox, in the replica, before the log, and at a session's unsent answers.
Three were in the server, where the simulator could not reach them, and its few nodes never came near the other two.

The rules are now `internal/core/backpressure`, which is told how long a queue is and owns none. We first meant to move the queues there too. But the
server's are shared between goroutines and the simulator's are not, so only the rules could be the same. The simulator has gained an inbox, which
reorders calls by class as the real one does, and in three runs of ten it draws bounds as small as one call.

Two things changed on the way.

- **A queue refuses once it is full, and not if the call would overfill it.** Otherwise a bound below a call's weight starves that call for good.
  The real bounds are far above any weight, so this costs them at most one call more.
- **The log's backlog had included the cache of applied entries.** With a small bound, seed 29 refused every write for ever. The real bound is larger than
  the cache, so no real server did; but it was right only by that accident. The leader now counts what it has proposed and not applied.

The small bounds stay in force while the simulator requires a write within 2 s and the end of the reshape. At first they also stayed while it required
every node to be served within 6 s, and a seed failed: its nodes had queued reads for up to 12 s, and were being served about ten a second. That is overload,
under which no promise says how long a call waits in its node. So that last stage runs at the real bounds, as it did before.
