# resumed-server-forgets-renewals: a new leader believed a server that had been put back, and ended a lease early

**Fixed, but for an image that is resumed within about half a second of being taken, and of which the other survivors heard nothing meanwhile.** Found by reading. It came with [the count that outlives its leader](last-seen.md).

**How it showed.** b is imaged while it runs, and then confirms a renewal for the leader a. a is lost, and b is resumed from the image. b tells the next leader that the node has been silent since before the image,
so the lease ends while its holder may still act. No entry need be lost, so [the stamps](stamps.md) see nothing. The model finds this in nine steps.

**Fix.** Every envelope already has its sender's clock. Each server follows each other's, and notes a *hole* when it has heard nothing for 500 ms, or that clock has leapt or fallen behind by as much (`lastseen/company.go`).
A report counts only from the last hole that either its sender or the leader has seen in the other. Before that, anybody may have been seen. The leader's own record is covered too, since a majority includes a reporter that was not resumed.
It costs a look-up in a map for each envelope, and no bytes. Servers that outlive a zone have heard each other all along, so they go on with the count as before.

That left every image under 500 ms old, even on a sound network: among three voters a relay confirms a renewal alone, so the third is never told. But the third does hear the relay's gossip.
Gossip now says how long it is since the last, and those intervals must add up to the sender's clock. A server that was put back tells of the same time twice, which is a hole too. A sum does not depend on the order of arrival.

| other ways, none built | why not |
|---|---|
| Number the rounds, and compare the last that each follower heard | A seconded renewal is in no round, and the third server may have heard nothing since the image |
| Have each server watch its own clock | The clock is in the image |
| Watch only for silence | What was sent meanwhile may be delivered after the resume, and the resumed server then sees no gap |
| Count only from the old leader's last moment | The image may have been taken after that leader was last heard. The only safe moment is the vote, which is to inherit nothing |
| Inherit nothing | It costs a lost zone [0.8 s](last-seen.md#what-it-gained), and the same fault still gives two holders, as below |
| Have one server more than a majority confirm each renewal | Renewals would then wait for the slowest of three, and stop beside a dead one |

**What is left.** Take a run in which b's messages are delayed for 400 ms as a dies, and one in which b is imaged, confirms a renewal and is put back within those 400 ms. The survivors hear the same in both.
So some age of image has to pass for a delay, and 500 ms is ten rounds of gossip. The lease then ends early by at most the time between the forgotten renewal and the one before.
Nor would it help to start every count again. Let the forgotten call be a grant: the survivors then take the shard for vacant, whatever they do about renewals. That is [resumed-memory-image](bug-resumed-memory-image.md),
and both now need the same fault, a resumed server whose helper is lost while the rest were out of hearing.
The limit is longer by as much as b's messages were being delayed before, and up to twice as long if the resume puts its clock only partly right. It also needs the other server's clock to have run meanwhile.

**Cost.** A stall of over 500 ms between the new leader and a reporter starts the ttl again from that stall, and so does gossip that is lost between them. This was not timed at full size.

**Tests.** `TestAServerThatIsResumedFromAnImageCutsNoLeaseShort` resumes the reporter or the next leader, with its clock put right or not. The planted bugs are `resumed-reporter-believed`, `resumed-leader-believed` and `overheard-image-believed`.
The model takes it as given that a hole is noticed, and shows that both sides must look.
`TestAYoungImageThatNobodyOverheardCutsNoLeaseShort` in `internal/core/replica` is expected to fail, with a renewal and with a grant.
