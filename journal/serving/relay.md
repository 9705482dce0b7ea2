# Should nodes move to the leader, or stay spread and be relayed?

## The problem

With one renewal to a message, the leader uses three of its four cores, most of that on sockets, while followers use less than one. Followers can
relay, in batches. So nodes could stay with them, and would then need to do nothing at all when the leader changes.

## The first attempt measured nothing

"Stay with whichever voter you have" gave nearly the same figures as moving, and the leader still used 3.0 to 3.3 cores. When a session falls silent the client
races it against its standby and keeps the winner, and the leader is always one hop nearer. Loading the state was enough to gather much of the fleet there.

The second attempt keeps nodes *off* the leader. It is commit `2fbe009`, run with `--style spread`.

## The numbers

Three servers of four cores on a 32-core VM; Harrowgate's uneven load over a small state; three alternate runs each. The VM's host was busy during
the first two pairs.

| | with the leader | with followers |
|---|---|---|
| steady: renewal p99.9, ms | 23, 73, 38 | 23, 11, 11 |
| steady: cores, all servers | 4.8, 4.7, 4.7 | 6.5, 6.3, 6.4 |
| steady: cores, busiest server | 3.1, 3.2, 3.1 | 2.4, 2.4, 2.3 |
| leader loses power: longest renewal, ms | 272, 137, 147 | 178, 174, 190 |

We had expected spreading to win the failover. It lost two runs of three. From a node, a follower that is holding calls through an election looks just like
one that has died, so we think that nodes switched sessions and sent everything again anyway. The 272 ms was an election that began at 230 ms, as it does after a
recent hiccup; see [elections.md](../consensus/elections.md).

## The choice

Nodes move to the leader. Spreading has the better steady tail, but costs a third more cores, was no quicker in the failure that it was meant for, and makes
every *follower's* failure an outage for half the fleet, where now it costs nothing. With two servers left of three, one follower would carry every node.

The relay stays, for standbys and for nodes that cannot reach the leader. If a fleet outgrows one leader's sockets, this is the way to go, with a word from the
follower that it is alive and holding.

It did outgrow them, on real machines. [Narrow links](narrow-links.md) carries on from here.
