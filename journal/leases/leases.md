# How a lease is kept

What this page calls a *mark* is now a *suspicion*: the commands are `Suspect` and `Clear`.

## The problem

40,000 renewals a second must be answered quickly through elections and slow disks, and no shard may ever have
two holders. etcd, with a lease per shard, was measured before this design at a p99.9 of 2.4 to 4.9 s under
that load, and lost 5,747 leases when its leader was killed.

## What was chosen

Ownership is logged, and renewals are confirmed by a quorum round and kept in the leader's memory. The other
way, logging them, was built and measured too: see [renewals.md](renewals.md). The argument for safety is at the
top of `internal/core/lease/table.go`. What follows is where writing the code changed the first design.

**A token alone names a lease.** Each grant takes its own revision, so no two leases share a token. A renewal is
therefore a number on a heartbeat, with no shard name to send, decode or hash.

**One clock for "our outage is not the holder's fault".** The design had the leader add time to every deadline
after an outage, and had each server count a marked node's time on its raw clock. Those two conflict: a live
node that was marked just before the majority went away would be expired the moment that it came back. Instead
every server has one `lease.Clock`, which runs only within 250 ms of a sign that the cluster serves. It can only
be slow, so it cannot be unsafe, and no deadline ever needs adjusting. The cost is that a dead node's leases last
longer by the length of any outage beyond those 250 ms.

**A mark can be overtaken by a grant.** The leader decides a mark from the leases that it sees. An acquire that is
already in the log lands first, and followers would then count the new lease down by the old ones' time, which
may be shorter. A mark carries the revision at which it was decided, and is void if the node was granted anything
since.

**Registering again is a mark too.** A superseded incarnation can never renew, and the log says so. Every server
counts its leases down from that entry, so a node that crashes in a loop does not keep them alive either.

**Retries need less memory than expected.** The design had one table of request ids for all changing calls.
Only writes need their outcomes kept (the last 1,024 for each node, and in practice the two or three that are not
settled). A release is harmless twice. An acquire needs one number, the highest request behind a lease that has
ended. A stand needs one. A register keeps its last 16 ids, and here we fall short of "too old to check is
refused": its ids are random, because a new process has nothing to count from, so a copy older than 16 other
registrations would supersede the live process. That stops a node and cannot make two holders.

**Compare-and-set without a disk in the loop.** Its condition needs a read. Options: evaluate on the leader
before proposing (needs latches over writes in flight); keep a revision for each shard in memory (a busy shard
would starve); or apply in two stages. We apply in two: the fence is checked in memory, and the store's goroutine
finishes the write and owns the receipts.

## The allowance

1% at each end: a holder stops at 99% of its ttl, and the leader waits 101%. Crystals are a hundred times better
than that, and NTP's slew twenty times. 2% would have broken "free within ttl + 1 s" at a ttl of 60 s.
