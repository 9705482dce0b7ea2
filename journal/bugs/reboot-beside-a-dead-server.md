# reboot-beside-a-dead-server: a majority that needs a rebooted server waits for the dead one

**Open.** It is the price of [old-disk-votes](old-disk-votes.md), and no fix is possible that keeps the data. Found while the rule for restarts was being written.

**How it shows.** One server of three is dead, and another's machine reboots; or a bare majority returns from a power cut. A majority is up and connected, and nothing is served. Leases lapse at their ttl.

**Why there is no fix.** The rebooted disk may be an older one, and the dead server may have the only copy of what it has forgotten. Those that are up see the same in both cases. A restart of the process alone is spared this by its witness.

**What was tried.** Serving was the default until `e249da6`, and lost writes. A mark of a clean shutdown is in the image too. The revisions that nodes have seen come only from those that are present.

**What to do.** Start the dead server. If it will not return, and no disk has been rolled back, run `tenure cluster accept-risk`.

**The test.** `TestAMajorityServesThoughOneOfItHasRebooted` in `internal/core/replica`.
