# quick-migration-is-undone: three old disks served

**Fixed,** as far as evidence can. Every disk is old here, so this is outside the fault model, but the cluster should stop.

**How it showed.** On real processes, three servers were killed and moved in turn by snapshots, each as soon as the last was ready. A write was confirmed, and all three went back to their first machines.
They served without the write, and gave its token out again, in 3 of 3 runs. `6f57596e` did so in 6 of 6. If the servers were stopped by SIGTERM, the cluster waited.

**Causes.** A server's mark of another's `SEAT` was saved only twice a second, so the next original was left without it. With that mended the cluster waited, until its processes were restarted:
the old disks had taken the missing entries as a tail, and no longer looked old.

**Fix.** The identity is saved when that mark rises. A disk that is known to be old takes no tail, unless an operator has accepted the risk.
A server that is killed within one save of the last one's `/readyz` can still leave a disk without the mark.

**Test.** The last story of `migration_is_undone`.
