# resumed-server-forgets-renewals: a new leader believed a server that had been put back, and ended a lease early

**Fixed.** A new leader inherits no record of renewals. Found by a model that read the code. It came with [the count that outlives its leader](../leases/last-seen.md).

**How it showed.** b is imaged while it runs, and then confirms a renewal for the leader a. a is lost, and b is resumed from the image. b tells the next leader that the node has been silent since before the image,
so the lease ends while its holder may still act. No entry need be lost, so [the stamps](../consensus/stamps.md) see nothing. The model finds this in nine steps.

**The first fix.** Each server followed each other's clock, and noted a *hole* when it had heard nothing for 500 ms, or that clock had leapt or fallen behind by as much. A report counted only from the last hole.
That left every younger image. Take a run in which b's messages are delayed for 400 ms as a dies, and one in which b is imaged, confirms a renewal and is put back within those 400 ms. The survivors hear the same in both.

**The fix.** The record is deleted, with its reports and its model. A new leader starts the ttl again for every node that the log does not suspect.

| other ways | why not |
|---|---|
| Count only from the old leader's last moment | We first called this safe against any image, and were wrong. If the third server is cut off, and b is put back, neither knows when the leader last served. The only safe moment is the vote, which is to inherit nothing |
| Have gossip say how long it is since the last, so that a server which tells of one time twice is caught | Built. It catches an image of any age, but only if the third server heard b meanwhile |
| Number the rounds, and compare the last that each follower heard | A seconded renewal is in no round, and the third server may have heard nothing since the image |
| Have each server watch its own clock | The clock is in the image |
| Have one server more than a majority confirm each renewal | Renewals would wait for the slowest of three, and stop beside a dead one |

A build of version 8 still keeps such a record, and takes a leader that names no renewals for one that has had none. During an upgrade it would then end healthy leases. So at that version
every envelope says that its receiver has missed some names, and a relay still names the renewals that it forwards.

**Cost.** [election-before-suspicion](election-before-suspicion.md) is open again: a node that dies less than two heartbeats before the leader keeps its leases for a whole ttl from the election.
When a zone was lost with the leader, that was [about 0.8 s](../leases/last-seen.md#what-it-gained) more without a holder. We did not time it again.

**What is left.** An image can also forget an entry of the log, such as a grant. That is [resumed-memory-image](resumed-memory-image.md).

**Tests.** `TestAServerThatIsResumedFromAnImageCutsNoLeaseShort` resumes either survivor, from images of 60 to 600 ms, with its clock put right or not. The story `count_starts_again` has the other ways in which a renewal leaves no trace.
`TestABuildOfVersion8IsAlwaysToldThatItHasMissedRenewals` covers the upgrade.
