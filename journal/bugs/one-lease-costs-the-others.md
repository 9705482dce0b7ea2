# one-lease-costs-the-others: revoking or releasing one lease held up its node's other renewals

**Fixed.** A node's other leases lapsed, in three cases. None gave a wrong answer. Found by a reviewer of `e249da6`.

| when | cause |
|---|---|
| a lease is revoked, and a round trip is over half of the usable time | heartbeats kept nothing meanwhile, and the client named its other tokens only once an answer had said so. The first renewal took two round trips |
| a lease is revoked, and disks are slow | every renewal of the node waited for the revocation to commit |
| a lease is released or revoked in a new leader's interim | no heartbeat that asked to keep all was answered, even for the tokens that it named |

The rule that was missing is that an answer can be for some leases and not for others.

**Fix.** A heartbeat may say `in_part`. Its answer then lists as `withheld` the tokens for which it must not be counted: those that are revoked, those whose revocation is
proposed or in a new leader's log, and those that it named and that a proposal may end. Every other lease is renewed at once. The Go client and the page's Python client say so.
A caller that does not is told, without waiting, that nothing was kept, and what it named is renewed unless one of those is in doubt.

**Why two nodes cannot hold a shard.** To a lease that it withholds, an answer is as one that was lost, and answers could always be lost. To any other it is a heartbeat as before.
So two things must hold.

1. *Every answer that keeps leases withholds each one that some server may be counting down.* A server counts from applying the revocation, which is after it was proposed. Its proposer withholds it from then
   on. A later leader in office has applied it, or it will never commit. One in its interim withholds what its log revokes, and if its log lacks the entry, nobody applies that before the poll.
   These are the very cases in which a renewal used to wait, but for one lease and not for its node. The leader's own count may be moved on by an answer that withholds the lease, which only makes it wait longer.
2. *The holder never counts such an answer for that lease.* There are three ways in which it could. A token that was named is passed over. A lease that has the shared deadline is set apart before that moves,
   and shares it again only by an answer that does not withhold it. And a grant that is on its way counts no heartbeat at all if any answer since it was asked for has withheld any token.

The last is where [an earlier design](../leases/revoke.md#revoking-when-a-heartbeat-names-no-lease) failed on paper. The token is withheld before the node knows of it, and once it has expired it is in no answer. We had thought that the node must remember
the tokens. One instant does, since such a grant may as well count from its own request, as it did before.

**Wrong guesses.** To name the tokens beside each heartbeat still takes two round trips for the first renewal. To list a revoked token as stale does not help while the revocation is only proposed, since it may never commit, and
stale is for good. To go on renewing the lease until the leader has applied the revocation gives two holders, since a follower can apply it first: `go test -v ./verify/models` tells how.

**Tests.** `TestRevokingOneLeaseCostsANodeNoOther` and `TestGivingUpOneLeaseInAnInterimCostsANodeNoOther` in `verify/sim/world`; the story `withheld` of `lease`; `TestNoHeartbeatCountsForAGrantThatWasWithheldOnItsWay`.
The model, the holder's adversary, the simulator's specification and the judge all know of withholding. Eight planted bugs have `withheld` in their names.

**Cost.** Two fields in the API. A revoked shard can fall vacant later by as long as the revocation took to commit. A node with more than 256 leases revoked at once is still told that nothing was kept,
and names its others. `lease/renew`, which names shards, has no `in_part`, and waits if it names the lease that is being revoked.
