# majority-moved-at-once: the originals of a majority that was moved by snapshots can serve again

**Open.** No fix is possible that lets a restarted majority serve. Listed by a model that read e5991674.

**How it shows.** b and c are stopped together, and snapshots of their volumes start on other machines. A census seats those, and writes go on. Later the originals start on the first machines, which were never rebooted, while a is away. All since the move is lost.

**Why there is no fix.** Take the run in which no snapshot is made, and a dies while b and c are stopped. The originals have the same disks and witnesses in both, and hear the same. In that run they are an honest majority, and must serve.
Nor can the snapshots refuse to: they and a see just what they would after a reboot of b and c. Only a store outside the cluster, which each start had to consult, could tell these apart.

**What to do.** Move one server at a time, and wait for its `/readyz`. Otherwise empty the first machines.

**Test.** `TestOriginalsOfAMajorityThatWasMovedAtOnceLoseNothing` in `internal/core/replica`, which is expected to fail.
