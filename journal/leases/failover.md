# How short a lease can be, and what a failover costs

**The default ttl stays at 10 s. Leases of 1 s hold at the brief's size, and we say when to choose them.** The targets for the time without a leader are missed, by 0.1 to 0.2 s on one large machine
and by up to 1.8 s on machines of four cores.

## The problem

At 254aa6c leases of 1 s did not hold on machines of four cores: two runs lost 184 and 7,850. The losses came after an election or a zone's return, with thousands of dials and trials a second. That was
[overload](../serving/credit.md), and no lease has been lost there since renewals merge and a [new leader renews at once](../consensus/interim.md). What is left is the time for which a dead node's shards are unled.
[The runs](../runs/machines-four-cores.md#leases-of-one-second-on-four-cores) give 1.6 to 1.8 s for a rack, and 1.4 to 3.3 s if the leader is lost too.

## Where it goes

1. **The ttl,** from the last heartbeat.
2. **The ttl again,** if the leader is lost before it has logged its suspicion of the node. Its successor cannot know of the last renewal, and must start counting afresh. This is why a rack followed by the leader takes 2 s at the median.
3. **The grants.** A canvass, a bid, an invitation and an accept, which is about 0.25 s for a rack on one machine. A rack's nodes expire over one heartbeat interval, so their successors hear of the shards one at a time,
   and each costs messages of its own. On four cores that is about 0.6 s.

## What we have not built

| | would save | why not yet |
|---|---|---|
| Followers go on with the count. Each round of confirmation would carry the nodes that are overdue, so a successor would know of a silence before it was logged | most of the second ttl | it is a new argument for safety, and needs a model, as the interim had |
| Canvass when the holder is suspected | one round trip of the four | a position that is read while the old holder may write is stale. Reading it again in the accept does not show that no other replica has passed it, so the furthest might lose |
| Gather a rack's expiries for a few milliseconds | part of the 0.6 s | it delays the lone node's failover, and was not measured |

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
somebody who has measured nothing, so it stays. [Production](../../docs/operate/production.md#choosing-a-ttl) says how to go lower.

We had expected to lower it to 2 or 3 s.
