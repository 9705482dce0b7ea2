# swap-meets-old-rot: replacing a dead server ended a serving cluster, if another had an old flipped bit

**Fixed.** A server scrubs its state, and replaces one that is damaged, however that is found, without giving up its id. Found by a reviewer of `e249da6`.

## How it showed

One server of three was dead. `cluster replace` made the other follower the snapshot's source, which found a flipped bit in a cold file and gave up its id. One voter was left.

## The cause

Nothing read cold files until a server was missing, and any damage cost the id, though the log and the votes were whole and no answer had rested on the bad block.

## The fix

A source that finds rot only stops sending, and the fetcher turns to the next. Each server reads its state's files over and over at 2 MB/s, and every ten minutes makes a checkpoint, which shows a missing file or a bad manifest.
When it finds damage it fetches another server's state, and votes meanwhile. It installs that only once it has itself applied the snapshot's last entry, so the log, the term and the vote stay as they are: to Raft it is a restart. A leader hands over first.
The fetched state is first brought up to the old one from the log, so no install takes a state back; the power cuts require that, and the first version did not do it.

A scrub that quarantined would have been a worse bug. It would end a cluster that is one short with no reshape to provoke it, and two servers with old rot would find it together as soon as they first ran it.
For the same reason the log is not scrubbed.

Damage that a read, a compaction or a start meets first leaves no state to run on. The verdict is then recorded inside `state/`. The server closes its ports, fetches a state at or after its log's base, leaves it in `incoming/`, and opens
the directory as after any crash. To the others it was down, and the rule for restarts judges its log as usual: the mending writes nothing to the log, which could have made up for writes that a rollback had lost.
It gives up its id after all if no byte comes for two minutes, if the fetched state is of another history, or at the fourth such damage in one process. Damage to the log or the identity, and a log that does not hold the state's last entry, cost the id as before.
The first version relied on Pebble to say whose the damage was, and Pebble does not report a bad block in a file of values.

The scrub reads through the page cache, so it sees rot under a cached page only once that has been dropped, as does every other reader.

## The tests

`TestRotInAFollowersStateCostsNeitherASwapNorItsID`, `TestADamagedStateDoesNotCostABareMajority`, `TestAScrubFindsRotAndQuarantinesNothing`, `TestADamagedStateIsMendedUnderItsIDWhereverThatCrashes` and
`TestAnInstallNeitherTakesAStateBackNorChangesItsHistory`. The planted bugs are `source-quarantined-for-cold-rot` and `install-takes-a-state-back`.

The power cuts required every rotted disk to lose its id. They now also accept that one whose state alone was damaged starts soundly under it, and then check that state against every acknowledged write.

## What it cost

Up to 2 MB/s of reads on each server, and a checkpoint every ten minutes. A repair needs room for a second state, and ends with a restart of the replica. A server that is mending answers nothing, so only its log says what it is doing, and if no other is there it is two minutes later in setting its data aside. If every server's state has rotted, each goes on asking the others until an operator restores a backup.
