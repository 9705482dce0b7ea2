# replica-behind-wins: a move that never happened, or a late bid, gave a shard to the replica that was behind

**Fixed.** A move ends with a holder that dies, and every bid must say which canvass it answers. Found by a reviewer of `e249da6`.

A move skips the canvass, because the holder has finished its work for the named node. But a move whose holder never yielded stood for ever, and when that holder died the shard
went to the named node at position 5, past one at 1,000. The table now calls the move off when a lease expires, is released by a proof of death, or is revoked for lateness.
It is in the table and not in the chooser, so that a new leader knows. A release keeps the move, and so does an operator's revocation, which is the way to force one.

A bid that was delayed counted for a later vacancy if it left `canvassed_at` out. It is now required, and a bid with a position and without it is `INVALID`. At first [every such bid was](old-nodes-cannot-bid.md).
The same was true of every bid that declined, the Go client's too: a late one put the furthest replica out of a later canvass. Those are now dated as well, and so an invitation has a revision.

`TestAMoveEndsWithAHolderThatDidNotYield` and `TestABidForAnEarlierVacancyDoesNotCount` show it. The simulator's model has the rule for moves, and finds the planted bug `move-outlives-its-holder`.

It cost a change of protocol: a client that bids without `canvassed_at` must be mended. A move of a shard whose holder is already dead is called off too, and `tenure lease move` says so if another node gets it.
