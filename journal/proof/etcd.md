# Running etcd at its best

A comparison is worth only as much as the effort spent on the other side. `verify/drivers/etcd` runs etcd 3.7.5 under the same
fleet, faults and judge as Tenure. Everything leans its way. With leases of 4 s or more its timeouts are the defaults.

## What it is given

- **Nodes talk to the leader.** A follower forwards each keep-alive over HTTP. One lookout in each fleet process polls every
  server 40 times a second and moves all its nodes as soon as there is a new leader. No fault applies to the lookout. Its
  polls do count towards etcd's CPU.
- **Watches stay put**, on a connection of their own to any server, so an election does not move 360,000 of them.
- **Replicas take turns** at a vacant shard and read before they try, so a lost race is seldom logged. With a lease per node,
  one transaction takes all of a node's vacant shards.
- **Limits are lifted:** a quota that needs no compaction, 500,000 entries kept behind a snapshot, several learners at once,
  no 5 s health check before a change, no warnings about slow requests.
- **A learner is promoted only when it is within one poll of the leader**, not at etcd's own 90%.

## Where the driver has to make up for etcd

- etcd has no request ids, so a write that is sent twice may land twice. Each stored value begins with 16 bytes that sort in
  the order of writing, and a write does nothing if the key already has that value or a later one.
- A key on a node's lease lives as long as the node does. So a node never gives up an acquire or a release, and it claims
  any key that it finds on its own lease.
- Two newcomers that start together each wait 7 s for the other's version; growing to five took 14 s until their starts were
  spaced by 250 ms. It then took 0.9 s in one run and about 7 s in the others, where a newcomer did not serve until a
  timeout of its own had passed.
- A member that is asked for its status just after its removal panics ("failed to find local ID in cluster members"). The
  lab's polling hit that in both styles, so the driver's server recovers from it.

## First runs

These show that the driver works. They are not the comparison: single runs, on a 32-core VM whose load average was 35 to 110
from other work.

| `small.yaml` | lease per node | lease per shard |
|---|---|---|
| longest wait, at the leader's kill | 1.22 s | 1.09 s |
| longest unled | 6.4 s | 12.1 s |

The 12.1 s is etcd's habit and not its style: the leader died before the dead nodes' leases had run out, and its successor
gave them all a fresh ttl.

| `main-job.yaml`'s fleet, 20 s, no faults | first grants | renewals served | p99.9 | cores |
|---|---|---|---|---|
| bare echo, full load | 0.2 s | 40,008/s | 226 ms | 2.6 |
| lease per node, no reads or writes | 5.7 s | 39,984/s | 36 ms | 1.5 |
| lease per node, full load over 2 GB | 5.4 s | 24,126/s | never answered | 5.1 |
| lease per shard, no reads or writes | 71 s | not measured | | |

The echo has no coordinator in it, so its tail belongs to the machine, gRPC and the lab. Under the full load etcd served 4,499 of 20,000 writes a second, lost its leader, grew to
11 GB and let 104,179 leases lapse.

In that run the judge also found a wrong answer: a keep-alive succeeded after a linearizable read had shown the lease's key
to be gone. See [whose the wrong answers are](#whose-the-wrong-answers-are).

With a lease per shard, the first attempt let all 4,000 nodes ask at once. etcd fell behind, leases expired before their
first renewal, and after 160 s only 93,375 shards were held. Each fleet process now has at most 48 in flight. All were
then held after 71 s, but loading one key into each took another 93 s, and the run was stopped as its timed period began.

## Short leases

The runs from here on were made on a 32-core VM whose load average was 35 to 190 from other work. They show mechanisms, and say
little about speed. To run the story of `fast-failover.yaml` with leases of 2 s:

```
sed 's/^lease_ttl_s: .*/lease_ttl_s: 2/' workloads/fast-failover.yaml > /tmp/etcd.yaml
sudo bin/tenure-lab run /tmp/etcd.yaml --system etcd --sample 10
```

At first that could not start: 67,300 of the 120,000 shards were held, and never more. All 4,000 nodes asked at once, etcd took
up to 4 s to answer, and the driver gave up any request after a ttl. The keys were then made all the same, on leases that their
nodes kept alive without knowing what hung on them. A release that was given up could strand a shard in the same way.

Not giving up was not enough. Most heartbeats then went unanswered, leases died as fast as they were granted, and the fleet
never held everything at once. A keep-alive is usually answered from memory, but once the leader's Raft loop has missed three
ticks it waits for a ReadIndex, and so for everything that is queued to be applied. Three changes were made together, after
which all shards were held in 8 to 17 s, in four runs:

- A lease has one keep-alive in flight, and the heartbeats that fall due meanwhile share the next. etcd serves a stream in
  order, so sending one for each heartbeat built a queue that only grew.
- Each process of the fleet seeks at most 256 shards at once, which keeps that wait short.
- The tick stays at 100 ms wherever the election timeout allows.

Three more spare an etcd that is overloaded. Their effects were not measured apart. A node whose lease has died asks for one new
lease, and not one for each heartbeat in flight. It backs off when etcd says "too many requests". And it pings a silent leader
before leaving it: in one run about 540 nodes, which seem to have moved to followers, lost lease after lease for 50 s. A
forwarded keep-alive always waits for the leader to apply.

**etcd's least ttl is one and a half election timeouts, rounded up to a whole second.** So it is 2 s by default, and 1 s with a
timeout of 666 ms or less. But an election with the default takes most of 2 s, and no lease is renewed meanwhile. The driver
therefore sets the timeout to a quarter of the ttl, if that is under the default. `ETCD_ELECTION_TIMEOUT=1000` puts it back.

| the story with 400 nodes, 12,000 shards, 300 writes a second and servers of one core; single runs | healthy leases lost | longest unled |
|---|---|---|
| ttl 2 s, the default timeout of 1 s | 13,690 | 5.6 s |
| ttl 2 s, 500 ms | 0 | 4.4 s |
| ttl 1 s, 250 ms | 0 | 3.6 s |

The shorter timeout has its price under overload, so a comparison should try both and report etcd's better. At the workload's
own size etcd is offered 20,000 writes a second, over twice what it bore on a quiet machine, and collapses with either. With 35
MB of state it changed leader 22 times at 500 ms, and 6 times at 1 s, though the driver had changed between the two runs. With
the whole 2 GB, one attempt stalled while loading, before nodes pinged their leader. The next loaded in 283 s and was played and
judged: the swap never ended, so no later event fired; 773,157 leases were lost; a server grew to 11 GB; and after 71 s the
disk, which other work shared, was full.

With a lease per shard, 800 shards ran the story on 2 s leases and lost none. 12,000, which is 48,000 keep-alives a second for
one core, could not start.

## Whose the wrong answers are

Two early runs had violations that nobody explained: the keep-alive above, and 604 shards with two holders [on real
machines](../runs/machines-runs-1-29.md#etcd-on-the-same-machines). Their records are gone, so they cannot be traced now.
Overloading etcd with 2 s leases brings both kinds back at will. There turned out to be four causes: two are etcd's, two were
the driver's, and none is the judge's.

### etcd revokes leases that it has just renewed

The entry that revokes an expired lease is unconditional, and a keep-alive can succeed while it is on its way. The node then
believes that it has a ttl, its keys are deleted, and another node takes its shards. If the leader is slow to apply, it even
answers keep-alives after followers have shown the keys to be gone, which is the other kind of violation. Writes stay safe: none
with a dead token got past the fence. What fails is the promise that a holder may act for a ttl without asking, as a primary
does when it serves reads.

1. **A deposed leader goes on revoking.** It checks itself once for each batch of up to 500 expired leases, and proposes them 16
   at a time. Raft forwards what is left to its successor, which has given every lease a fresh ttl. The check was [added for
   this](https://github.com/etcd-io/etcd/pull/16822), and its review leaves the forwarding open.
2. **A keep-alive races with expiry.** It checks that the lease has not expired, waits for a mutex, and renews without checking
   again. The sweep can take the lease in between. This needs no election, only a queue for the mutex.

`go run -C verify/drivers/etcd ./revoked` shows both in under a minute, with three default servers and nothing of the lab's. As
a control, a copy of etcd was mended: it skips a revocation that was committed in a later term than it was decided in, and
refuses a keep-alive for a lease that the sweep has taken. The copy can also log such leases without acting, which is how a
violation was *traced* to one.

| | etcd 3.7.5 | mended |
|---|---|---|
| `revoked`, a deposed leader: keys lost within their ttl, of 500 | 452 to 483, in 5 runs | 0, in 3 |
| `revoked`, the race: of 2,000 | 193 to 311, in 5 runs | 0, in 3 |
| the lab, [`revoked.yaml`](../../verify/drivers/etcd/testdata/revoked.yaml): shards with two holders | 497 to 618, in 5 seeds of 5; all traced to the first cause | 0, in 5 |
| `fast-failover.yaml`'s story with 1,000 nodes on servers of one core: violations | 53, 114, 141, 214 and 954, in 5 seeds of 5; 925 traced to the first | 0, in 5 |
| the same with 4,000 nodes and 35 MB, through 22 changes of leader | 380 shards with two holders and 231 dead tokens renewed; 379 and 200 traced to the first | not run |

The mended runs of `revoked.yaml`, and three of the other five, had only the first mend. In the last row a quarter of all
holdings were on a logged lease, so chance does not explain the match. These were not traced:

- **412 of the 954.** etcd's own log shows a follower proposing revocations for 5 s after it had stepped down. The check passes
  any server whose Raft loop has ticked lately, leader or not, so a batch can begin after the term has moved on. That is the
  first cause, in a form that our logging and our mend both miss.
- **139 of the 141.** Those that we read came 20 s and more after the last election, which is what sent us looking for a second
  cause. That they were the race is an inference: later runs of the lab logged it, and it did not recur.
- **32 in the last row.** That run's logging missed any revocation that a leader had not applied by the end, or had applied just
  before taking over the leases.

The lab's etcd is not mended, and no client can work round either cause. So a run of etcd that loses leases may fail with
`two-holders` or `stale-token`, and that verdict is right.

### The driver's two

- **A first copy of a write landed after its retry.** It sat in the socket of a paused leader, which woke and forwarded it,
  undoing a later write. The driver had made only the retry conditional, and we had called the window tiny. It showed in the
  first run that paused a leader. Now every copy is conditional. That costs etcd a second read for each write, and the figures
  for writes in [performance-earlier.md](../runs/one-machine-earlier.md) are from before it. The choice that costs etcd nothing is its
  own client's, never to repeat a write, but then every election would leave writes unanswered.
- **A token was checked against a stale copy.** The check was a transaction with a comparison and nothing else. etcd takes a
  transaction for serializable if all its reads are, which is true of none, so a follower that lagged answered it. It looks just
  as if a keep-alive had called a lease dead before its keys were deleted, which is what we used to believe of etcd. It does
  not. The revocation that the driver added for that is gone.

One wrong guess: a new leader that is still applying an earlier term's empty entry could start to renew leases too soon. The
source allows it, but it was logged, and never happened.
