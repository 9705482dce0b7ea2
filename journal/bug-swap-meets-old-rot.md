# swap-meets-old-rot: replacing a dead server ended a serving cluster, if another had an old flipped bit

**Fixed.** A server scrubs its state, and replaces one that has rotted without giving up its id.

## How it showed

One server of three was dead. `cluster replace` made the other follower the snapshot's source, which found a flipped bit in a cold file and gave up its id. One voter was left.

## The cause

Nothing read cold files until a server was missing, and any damage cost the id, though the log and the votes were whole and no answer had rested on the bad block.

## The fix

A source that finds rot only stops sending, and the fetcher turns to the next. Each server reads its state's files over and over at 2 MB/s, and every ten minutes makes a checkpoint, which shows a missing file or a bad manifest.
When it finds damage it fetches another server's state, and votes meanwhile. It installs that only once it has itself applied the snapshot's last entry, so the log, the term and the vote stay as they are: to Raft it is a restart. A leader hands over first.

A scrub that quarantined would have been a worse bug. It would end a cluster that is one short with no reshape to provoke it, and two servers with old rot would find it together as soon as they first ran it.
For the same reason the log is not scrubbed.

Damage that Pebble itself meets first, in a read, a compaction or a start, still costs the id, since the server cannot apply entries without its state. The scrub makes the window for that a quarter of an hour at 2 GB, where it had no end.
It reads through the page cache, so it sees rot under a cached page only once that has been dropped, as does every other reader.

## The tests

`TestRotInAFollowersStateCostsNeitherASwapNorItsID` and `TestAScrubFindsRotAndQuarantinesNothing`. The planted bug is `source-quarantined-for-cold-rot`.

## What it cost

Up to 2 MB/s of reads on each server, and a checkpoint every ten minutes. A repair needs room for a second state, and ends with a restart of the replica. If every server's state has rotted, each goes on asking the others until an operator restores a backup.
