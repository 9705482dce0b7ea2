# overdraft-stops-failovers: disks that were 64 MiB into their reserve stopped every failover under hold

**Fixed.** Who found it was not recorded.

**How it showed.** With a majority's disks more than 64 MiB into their reserve, by whatever cause, leases were still granted. But the [intent](promotion-outlives-its-lease.md) that `hold` writes first was refused, so no database was promoted.

**The cause.** Intents are paid for from the reserve, and the bound that keeps a node from using that up with them was a flat refusal.

**The fix.** An overdrawn leader still takes 4 MiB of intents, which is some ten thousand failovers. The story `full_disks_stop_only_puts` shows it, and the story `intents_cannot_use_up_the_reserve` the bound, with two planted bugs.

**One node could use the allowance up,** and no other shard then failed over. So it is now 8 MiB, of which a node may take as much as it leaves: 4 MiB for the first, as before. `TestOneNodesIntentsLeaveRoomForAnothers` shows it.

**The cost.** Each new leader may take 8 MiB more of the reserve. Each node that writes intents on purpose halves what is left, so about fifteen could still use it up.
