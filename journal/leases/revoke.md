# Taking a lease from a holder that lives

## The problem

A lease used to run out unless its holder kept naming it. Since [one heartbeat keeps them all](heartbeats.md), it lasts for as long as heartbeats
*arrive*, whatever the node can do with the answers. With a ttl of 1 s, a margin of 400 ms and answers delayed by 650 ms, a node kept a shard that it
could not lead, through a move and a drain, while the status said that no shard was unled. An operator had no way to take it.

## Who should decide

1. **The node releases what has lapsed for long.** It cannot tell a bad path from an outage, and after an outage it should resume under the same token.
   It could act only when answers do come, late. That leaves out the node that hears nothing at all.
2. **The node stops asking to be renewed** until an answer comes in time. That needs no new message, and covers both. But it adds a round trip to
   every recovery from an outage, and when the leader is the slow one, the whole fleet drops its leases at once.
3. **The node says that it is late, and the leader decides.** Chosen. The lease clock already stands still while the cluster is not serving, so the leader can tell
   what the node cannot. It revokes after 3 s, and for one node in 250 ms, so an overload costs a few nodes their tokens and not all.

Only the third was built. It needed revoking, which operators needed anyway.

## What "late" means

Our first rule was that no answer had come in time for a whole lease, so that one good answer ended the lateness. It passed the script that had shown the fault.
Then we swept the delay in the simulator, from nothing to 4 s, both fixed and varying between half and all of it. This is the share of ten seconds in
which the shard was led, starting six seconds after the delay began. A lease could be used for 590 ms.

| delay | one good answer ends it | a second without a lapse ends it |
|---|--:|--:|
| any fixed delay, or no answers | 100% | 100% |
| 237 to 473 ms | 92% | 92% |
| 258 to 517 ms | 54% | 83% |
| 281 to 563 ms | 42% | 80% |
| 305 to 611 ms | 31% | 100% |
| 357 to 714 ms | 9% | 100% |

So the second rule stands. A holder that lapses only now and then is still left alone: in a finer sweep, after a minute, the worst was led for 79% of the time.
Remembering a lapse for longer would catch those too. But the leader would have to wait longer by as much, or it would take the end of each outage for a bad path.

## Revoking, when a heartbeat names no lease

The holder counts a heartbeat for every lease that has not lapsed, on the argument that the leader has extended them all. A revoked lease breaks that: it has not
lapsed, and is not extended.

1. **List the revoked tokens in the answer.** A client that overlooks the list is unsafe. So was ours, on paper: it counts heartbeats for a grant that is still on its
   way, and would have passed over a token that it did not yet know.
2. **End the incarnation.** Simple, but one stubborn shard would cost a node all of them, and its process.
3. **Keep nothing while a lease is revoked.** Chosen. The answer already had a `kept` field that clients must check. The node names its tokens instead, learns
   which one is stale, and keeps the rest. The argument for one holder is as it was. The price is a list and a second round trip for each heartbeat of that one node, for one ttl.

That price [cost nodes their other leases](../bugs/one-lease-costs-the-others.md), so the first was built later, for callers that ask for it.

For the table, a revoked lease is like one of a superseded incarnation. It is fenced at once, and every server counts it down. The call names the token, so that a
late copy cannot strike the next holder.

We first had an acquire of such a shard refused as `HELD`. The judge's model has no lease that is both stale and held, and a caller is no better served by one, so it is `RESERVED`.

The Go client took all the time from a lease that it was told was stale, since that had only ever meant an expiry. For a revoked lease that raised the alarm for an overrun,
on which a node may choose to die. It now has its margin.

## What else relied on leases running out

| | now |
|---|---|
| a release that is refused, as when a certificate has just expired | its token stays spent but counts as an orphan again, so the comparison of sums has it released once more |
| a grant whose answer is always too late, and is asked for again and again | its node is late, so it is revoked, and the node is granted nothing more |
| a simple client whose release or grant is lost | [it runs out](other-languages.md), as it used to |
| an application that holds a lease and does not serve | only an operator can know: `tenure lease revoke` |
