# One heartbeat for all of a node's leases

## The problem

A heartbeat used to carry the tokens that were due, and the leader looked each one up. With 480,000 shards and leases of 2 s, two fifths
of its loop went on that while it failed to recover from the loss of a zone. Taking office and every tenth of a second's sweep walked the
whole table too. So the price of a short ttl was paid for each shard, when what it measures is whether a node is alive.

## One rule

A lease lasts for its ttl after the last request that covered it. The leader has an instant for each lease and one for each node, and
counts from the later. Renewing by name, mixed ttls and a new leader's wait are all cases of that: taking office is a heartbeat from
every node that is not suspected.

| `BenchmarkFleet`: the leader's deciding, for 4,000 nodes | 120,000 shards | 1.2 million |
|---|--:|--:|
| a heartbeat from each that names its tokens, with half a second's sweeps | 21-34 ms | 570-710 ms |
| the same, keeping all | 1.0-1.1 ms | 1.2-2.8 ms |
| taking office, without placement's part | 0.1-0.4 ms | 0.1-0.2 ms |

Those are three runs on a machine with four times as many busy threads as cores, so the ratios mean more than the times. In the holder, a
heartbeat that keeps 300 leases took 2.0 µs, and one that names a single lease 2.6 µs (`BenchmarkRenewal`).

## Which leases did it keep?

A heartbeat cannot keep a lease that has expired, and one that names nothing cannot be told which has. A node that wakes from a pause must not
take its first answer as a renewal of everything.

1. **End the incarnation when its leases expire.** Simple, but a node with a 2 s lease and a 60 s one would lose both, and a node that
   paused would have to register and stand for all its shards again, just when the cluster is busiest.
2. **Compare a digest of the tokens.** Then safety rests on there being no collision, and on each side's idea of what is in flight.
3. **Answer with the revision of the node's last expiry.** The holder counts the heartbeat for tokens that it knows to have outlived that. We built
   the leader's half of this: a field in the node's record, and a wait for any expiry in the log. The holder would have needed a revision for
   each lease, and a way to take one out of the shared deadline while it was still held.
4. **Count it only for leases that have not lapsed when the answer comes.** Chosen.

The fourth came out of working through the third. The case that needed most care was a lease that is still held when news of an expiry
arrives. But it cannot be the one that expired: that no lease expires while it is held is the very promise that we keep. So the holder's own clock
already says all that the revision would. Nothing was added to the replicated state, and the heartbeat waits for no expiry. The same
argument gives a new grant the time of the last heartbeat, so an accept that took most of a ttl to be answered is no longer asked for again.

The third option is better in one way. After an outage in which every lease lapsed and none expired, it resumes them all for nothing, where ours has
each node name its tokens once: the first row of the table. A node has only one list open at a time, so a slow leader is sent fewer.

## Leases that nobody knows of

A grant whose answer was lost used to run out. Now heartbeats would keep it for ever. So the answer has the sum of the node's live tokens.

The sum is in the answer and not in the request, because only the holder knows what it has in flight. It is a plain sum and not a hash, so that a
client in any language can work it out, and so that it can be subtracted. An orphan makes the *same* difference at every heartbeat, whatever else is
granted meanwhile, and a grant in flight makes a new one each time. The holder sends a list when it sees one difference twice running, or any for a whole
ttl. It sends the list, rather than asking for one, so that the answer is small and also says which of its own tokens are dead.

We could have let orphans run out, by naming every token for a ttl. That leaves the shard unled for the ttl, and each election starts it again.

The simulator did not at first notice when the comparison was taken out. Its nodes never gave up on an acquire, and nothing looked at a lease that had a
live holder. With both added it finds that bug at seed 1,012.

## The sweep

Nodes are in a heap, by the earliest time at which one could fall silent or lose a lease. A heartbeat does not touch the heap: the visit finds that it
has come too early, and books another. So there is no period to tune, and an expiry is proposed at the first tick after its deadline. A node that renews by
name has a deadline for each lease, so its leases are looked at no more than a hundred times in a ttl.

An expiry names its tokens, rather than saying "all of this node's". That is a few bytes a lease, and in return mixed ttls need no second command, a grant that
crosses the expiry needs no rule, and the work in an entry can be read from it.

At most 16,384 leases are on their way to expiring at once, so that writes do not queue behind a whole zone's. The first bound was 4,096, on the
guess that a page of such compact entries made too long a turn. That was wrong: a page is 16 KiB, which is about that many leases anyway. The bound
is reasoned and not measured. Two runs of `storm-short-leases`, with none and with 4,096, both recovered, in 15 s and 26 s. But the machine's load
average was over 100 and over 200, the lab fell behind, and both are void.

## Suspecting sooner

The silence before a suspicion was two heartbeats and at least a second. It is now two heartbeats, or one and 250 ms if that is longer. We first
made the floor a flat 250 ms, and then saw that the lease clock runs on for just that long when the leader stalls, so each stall would have had most of a fleet
with short leases suspected. The Go client's heartbeat is a fifth of its ttl, up to 500 ms.
A leader that is lost just before it suspects a node costs that node's shards two intervals, an election and a ttl. A tenth of the ttl would shorten that by
a fifth of a ttl, for twice the heartbeats, and `Tuning.HeartbeatInterval` is there for whoever wants it.

How near nodes come to lapsing is reported by the nodes. The leader could have timed the gaps between heartbeats, but it starts every count again when it
takes office, and so would have missed the gaps that matter most.

## What the simulator found

Two faults, both in the new checks. One took a lease for an orphan because it asked only the newest process of that name, and an older one had registered last.
The other required the sum and the orphans to be linearizable. A leader whose log had stalled answered without a grant that its followers had committed.
Waiting for that would put heartbeats behind the disk, for the sake of a hint that the next heartbeat repeats. So the contract now says that they may lag, and the
check requires them to be exactly those of the answer's revision. Which named tokens are stale is checked as before.
