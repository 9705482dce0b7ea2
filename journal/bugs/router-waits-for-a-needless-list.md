# router-waits-for-a-needless-list: a router waits for a new list, though a server has its changes

**Fixed.**

**How it shows.** A router has lost its stream. One server lacks its changes, as a newcomer does, and the others are slow to answer. The router then asked every server only for a list, and stayed with the first that sent an empty message to say that it was alive.
A server that is behind, and has news to send, gives lists a sixty-fourth of its budget. So the router could hear nothing for minutes, beside servers that had all of its changes.

**How it was found.** In [a run of 15,000 nodes](../proof/lab-at-scale.md) with a swap, 1,283 routers heard nothing after the first 30 s. The record does not prove that this was why. The three processes of routers were kept from running for most of that time,
and how many recovered depended on the process: 1,423 of 1,670 in one, and 3 and 59 in the others. The record does not say which routers were waiting for lists. But the fault is real, and shows on the simulated clock.

**The cure.** A new list is asked only of one server, which has said that it lacks the changes. Until its first page comes, the router goes on asking those that have not said so, and keeps whichever gives it something first.
To list only when every server has said so would wait for ever beside a dead one.

**What it left.** From its first page on, [a router stayed with a list](router-stays-with-a-slow-list.md) however slowly the rest came.

**The test** is `TestARouterThatWaitsForANewListGoesOnAskingForItsChanges`.
