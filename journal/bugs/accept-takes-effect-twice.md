# accept-takes-effect-twice: a repeated accept won a shard that its first copy had not

**Fixed.** Found by a tester who had not written the code. There was never a second holder.

**How it showed.** An accept of A and B won only B. A fell vacant, and a copy of the request won it. If that copy was a delayed one, A went to a node that had been told it had lost, and was unled until the node found that out.

**Cause.** The leader knew a copy by the first of its shards alone, and left the rest to the log, which grants whatever is vacant.

**Fix.** It looks at every shard (`Office.Repeats`). That is enough: a leader takes accepts only once it has applied all earlier terms, it counts its own that are in the log, and a lease that has ended has spent its id.

**Test.** The story `copy_of_an_accept_wins_nothing_more`, with the planted bug of this name. The simulator's model had allowed two copies to win a shard each. It now allows only one copy to win anything, and requires of every answer just the tokens that the contract names.

**Cost.** One more lookup for each shard of an accept. An accept that names a shard which its node has since acquired under a later id is taken for a copy, and wins nothing. The simulator's model had to learn that (seed 69).

**Wrong guess.** To spend the id in the log as soon as it wins anything. That changes how entries are applied, so servers of two versions would disagree, and it would refuse a node's earlier acquires that are still on their way.
