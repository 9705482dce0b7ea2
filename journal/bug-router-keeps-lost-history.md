# router-keeps-lost-history: a router keeps routes from history that was lost, even once the loss is accepted

**Fixed from `accept-loss` on.** Found by reading.

**How it shows.** A router is at revision 1,000. The servers go back to 900, and pass 1,000 again before it next reaches one. It resumes, keeps the lost grants, and never hears of those that took their revisions.
It is told that it is current. `tenure cluster accept-loss` changed nothing in that, so a route stayed wrong until its shard next changed hands.

**The cure.** An accepted loss is a floor for watches, as a restore is. Every watch from before it ends with `REVISION_GONE`, and routers list again.

**What is left.** Until the loss is accepted such a router is wrong, as tokens and holders may be. A stamp in each message would show that sooner, but a server would have to keep one for each revision that it may send. A router that calls
while the cluster is still behind it ends with `INVALID`, and has to be restarted.

**The test** is `TestEveryWatcherListsAgainOnceALossIsAccepted`.
