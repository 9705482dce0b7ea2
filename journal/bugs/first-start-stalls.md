# first-start-stalls: a large fleet's first start stalled on narrow links

**Open.** It showed in [two runs of the lab](full-links-lose-leases.md) with 20,000 nodes. In one the grants stopped for 36 s. In the other they took 106 s, and then a process of the fleet ended with status 2.

**The status is no sign of a panic.** We had feared one, since Go's is 2. But so is the lab's for any error (`noVerdict`). Loading follows the first grants, and a worker ends with an error if a shard's keys cannot be written in five tries, which is likely on full links.
The log was not kept, so that is not proved. We read the node's routing, calls and sessions for a way to a panic, and found none.

**The stall is untraced.** For a while the lab narrowed links only once the state was loaded, which hid it. It narrows them from the start again, and `TestALargeFleetStartsOnNarrowLinks` is expected to fail.
