# retired-door-waits-for-frozen-followers: one frozen follower cost a retired server's callers their leases

**Fixed.** Found by a model that tested e5991674.

A client used etcd's API at a retired server, and one follower of three froze. A put took over 2 s, which is also the least ttl.

**The cause.** The retired server asked one member at a time, and gave it 2 s.

**The fix.** After 250 ms it asks the next member as well, and takes the first answer. The longest put then took 0.28 s. A shorter timeout in its place would never let a slow write finish.

**The test.** `TestARetiredServerDoesNotWaitForSickMembers`, in `internal/server/etcd`.

**The cost.** While the whole cluster is slow, a retired server sends each call to every member.
