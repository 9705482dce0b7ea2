# Clients in other languages

## The problem

Two faults were found by writing a client from the documentation alone.

The page said to release the orphans that a complete list brings to light, "unless you are still asking for their shards". A grant that arrives between the list and its
answer is no longer being asked for, and is in use. Such a client shared a shard for 1.5 s. The Go client also looks whether it has the token, and the page had left that out.

And a node could stand over JSON, but notices travelled only in sessions. It was never invited, and as a live candidate it kept everybody else from the shard.

## Orphans

We could have added the missing half of the sentence, and did. But it asks a client to release something that it knows nothing of, on the strength of an old answer, and
the next author would get that wrong in another way.

1. **The leader revokes what a complete list leaves out.** Safe whatever the client does. But a grant that merely crosses a list would cost its shard a ttl.
2. **The heartbeat carries the node's sum, and keeps nothing unless the sums agree.** Chosen. The client then names its tokens, which it must be able to do
   in any case for [a revoked lease](revoke.md). What it does not name runs out. A grant that crosses a heartbeat costs one list.

So the simple client releases only what it has stopped using, and need not even repeat a release. Safety does not rest on the sum: if two sums agree by chance, a lease is kept for longer.
The Go client goes on releasing orphans, which frees a shard in three heartbeats and not in a ttl.

## Notices without a session

A long poll would deliver them at once, but takes one of a server's few HTTP connections for each node, and a third thread in the client. So they wait in a mailbox at
the leader, and go out with the answer to the next heartbeat. The price is up to a heartbeat's interval for the canvass and another for the invitation, which the shard's other candidates wait for too.

That does not help a node that stands and ignores its notices. So a vacancy whose last canvass was ignored by every candidate may be acquired by anybody, as one with no live candidate may.
One that declines has answered, and the shard stays reserved.

## Testing the page

The test cuts the client out of the page, and runs three of them while their calls are lost, repeated and late, and leaders are killed. They are frozen, moved, drained and revoked.
A second test gives the same client the old rule, and must see two holders.

At first that one left the race to chance. It took 8 to 30 s in twelve runs, because the careless node usually found out from its next heartbeats before a successor had been chosen.
With moves that wait for each other it failed to find the fault in 5 runs of 12, on a crowded machine. Now each of one node's grants is made to arrive just ahead of a heartbeat's answer, and
that node then hears nothing for most of a ttl. Both tests have that fault, and the old rule failed within 4 to 9 s in ten runs of ten.
