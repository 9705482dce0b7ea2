# How short a lease can be, and what a failover costs

**The default ttl stays at 10 s. Leases of 1 s hold at the brief's size, and we say when to choose them.** A dead node's shards are led again about 0.25 s after its ttl, whether or not Tenure's own leader dies too.

## The problem

At 254aa6c leases of 1 s did not hold on machines of four cores: two runs lost 184 and 7,850. The losses came after an election or a zone's return, with thousands of dials and trials a second. That was
[overload](credit.md), and no lease has been lost there since renewals merge and a [new leader renews at once](interim.md). What is left is the time for which a dead node's shards are unled.
[The runs](../docs/evidence/scale-four-cores.md#leases-of-one-second-on-four-cores) give 1.6 to 1.8 s for a rack, and 1.4 to 3.3 s if the leader is lost too.

## Where it goes

1. **The ttl,** from the last heartbeat.
2. **The ttl again,** if the leader is lost before it has logged its suspicion of the node. Its successor could not know of the last renewal, and started counting afresh. This is why a rack followed by the leader took 2 s at the median.
3. **The grants.** A canvass, a bid, an invitation and an accept, which is about 0.25 s for a rack on one machine. A rack's nodes expire over one heartbeat interval, so their successors hear of the shards one at a time,
   and each costs messages of its own. On four cores that is about 0.6 s.

The second is gone: [a new leader goes on with the count](last-seen.md). The rest of this entry is about the third.

## The grants

We counted what the leader does in each 30 ms while a rack's 15,000 shards change hands. It took 450 ms from the first expiry, and about 250 from the last. Those shards are scattered over 3,600 nodes, so there were
15,400 notices, 11,200 calls with bids and 7,600 accepts, each with a few shards. That is 34,000 writes to sockets, and a third of the leader's CPU was in the kernel's `send`.

We had expected the loop to be the limit, as it is in [a storm of 400,000](quicker-grants.md). It was not. The count also showed the loop going for 110 and 130 ms without a tick, and a trace showed
Raft's links waiting to be scheduled. Three writers, the reader and the loop are five busy goroutines on four cores, and Go looks at the network promptly only from a core with nothing to do.

Each row is one run of three racks, with leases of 1 s.

| | longest unled, s | renewals' p99.9, ms | |
|---|---|--:|---|
| as it was | 1.20, 1.32, 1.26 | 104 | |
| eight threads on the four cores, for the kernel to choose among | 1.24, 1.29, 1.26 | 111 | dropped |
| **two writers and not three** | 1.22, 1.20, 1.20 | 60 | kept |
| **no message of its own for a bid's answer** | 1.28, 1.28, 1.17 | 84 | kept: it removes a third of the writes |
| hold the notices until expiries pause for 8 ms | 1.23, 1.31, 1.33 | 126 | dropped. The host withheld CPU in this run, so it shows only that there was no large gain |

In the experiment a bid's answer waited for the next message to its node. That would delay a position which the application was slow to find, since a node has one call of bids under way at a time. So
the last bids that a canvass calls for are sent one way instead. The leader already asks again for any that it does not get.

Single runs misled us: two writers looked like a gain of 0.05 s by themselves. These are three runs of each, in turn, on one commit.

| nine racks | longest unled: median (range), s | renewals' p99.9, ms |
|---|---|---|
| three writers, and every bid answered | 1.31 (1.19 to 1.41) | 92, 101, 132 |
| **two writers, and bids one way** | 1.25 (1.21 to 1.28) | 73, 82, 87 |
| that, with a window of notices four times as large | 1.29 (1.24 to 1.34) | 131, 142, 119 |

Against the code from before, which also lacks the accounts of callers and the record of failovers, the median of ten racks did not move: 1.32, 1.25 and 1.26 s then, and 1.27, 1.27 and 1.31 s now. The longest wait of any request fell, from
183 to 272 ms to 136 to 157. **So the target of 1.15 s is missed.** A rack's failover costs a message or more to nearly every node of the fleet, twice over, and a leader of four cores takes 0.1 s to go round once.

### What we have not built

**Canvassing when the holder is suspected** would take the first round off the clock, and we now think it wrong. A position that is read while the old holder may write is stale, and reading the winner's again does not show that no
other replica has passed it. And a database that must lose no commit stops following its primary when it bids, as ours does. A false suspicion would then be an outage.

**A bid that is also an accept** would at best halve the messages, and might then meet the target for a rack. The leader would have to hold each such call until the other candidates had answered, with the lease's time running, and
fall back on invitations when two nodes waited for each other. That is a second way to be granted a shard, for 0.1 s.

## What it came to

One run of each, on a VM of 32 cores. [Performance](../docs/evidence/performance.md#failover) has the later runs, in turn with the old code.

| longest unled | before | after | target |
|---|---|---|---|
| `fast-failover.yaml`: a zone and the leader at once | 1.53 s | 1.33 s | 1.5 s |
| a rack and then the leader, leases of 2 s: median and worst of ten | 2.26, 2.98 s | 2.17, 2.31 s | 2.6 s |

`fast-failover.yaml` then passed its one run. It has since come to fail its limit on waits, for [another reason](squeezes.md#what-the-gap-costs-a-failover).

On real machines of four cores, with leases of 1 s, a rack and then the leader took 1.83 s at the median and 2.70 s at worst. It now takes 1.76 and 2.28 s, over twenty faults on other machines, **against a target of 1.5 s**. The first grants come at 1.0 s. The rest
is the grants, on a leader whose cores also carry a tunnel.

## The default

The issue was to choose it from real machines, with slack. The longest that a healthy node waited for a renewal on four cores:

| | |
|---|--:|
| the main job, in the last five runs that passed | 0.6 s |
| the same on the slowest machines | 1.4 s |
| every server at a quarter of its CPU | 1.9 s |
| at a tenth | 5.1 s |

A lease must outlast that, a heartbeat's interval and the holder's margin, which is 2 s in the README's example. And in an hour of drawn squeezes on one core, 3 of 13 runs with leases of 4 s lost some, where none of 14 did with 10 s.
Leases that lapse together unlead the whole fleet, while a long ttl delays only the shards of a machine that has died; a crashed process [costs no ttl at all](proof-of-death.md). A default is for
somebody who has measured nothing, so it stays. [Production](../docs/operate/production.md#choosing-a-ttl) says how to go lower.

We had expected to lower it to 2 or 3 s.
