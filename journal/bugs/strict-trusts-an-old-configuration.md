# strict-trusts-an-old-configuration: a disk from before a reshape took the word of too few

**Fixed.** Found by a reviewer of `e249da6`.

**How it showed.** c's image is from before a growth from three to five. c had heard of the five, and still took a and b for all the others. A grant of c, d and e was lost, under `--restart=strict`.

**The cause.** Enough servers by the configuration on its disk *or* by the newest that it knew would do. The first is exactly what an old disk is wrong about.

**The fix.** [The census](old-disk-votes.md) is of the newest configuration heard of. That is enough, because a change can get two steps ahead only if a sound disk among those asked holds the proof that its step is committed.
Servers pass on only configurations that they have applied, so one that holds such a proof does not answer until it has applied the step (`Node.Reconfiguring`).

**Tests.** The third story of `old_disk_waits_for_the_other_holder`, and the planted bug `census-of-the-applied`. `sim/laggards.go` takes disks back across reshapes.

**Cost.** A server that returns in a joint change needs a leader, or all the voters of both sets.
