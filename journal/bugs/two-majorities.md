# two-majorities: two of five elected a leader by a configuration that had ended

**Fixed.** Every version from the first tail ([recovery.md](../consensus/recovery.md)) to `e249da6` had it. It needed no bad disk. Found by a reviewer of `e249da6`.

## How it showed

c is down while a, b and c grow to five. b misses the entries of a later change, and hears of it only in gossip. The network splits into b, c and a, d, e, and c starts.
b passes c the end of its log. c is then elected by b alone, and commits. Under `tenure hold` two databases led for 2.9 s. After the split healed, c won by its later term,
the honest d and e set their data aside on its word, and the recovery in the manual took a file that lacked an acknowledged write.

## The cause

The library counts by the configuration that a server has *applied*, and that is safe only while no log is two configurations ahead of its own commit index. A leader's appends
keep that by carrying its commit index. A tail carried none. Commit hints usually made up for it, but only the newest is kept, and one beyond the log is of no use.

The quarantine had a cause of its own. The library answers an append from before its commit index with that index, and compares nothing. c took that for a match.

## The fix

`consensus/steps.go` owns the rule: nothing but empty entries follows a configuration entry that the commit index does not cover. A later entry is itself proof that the
earlier is committed, so the taker of a tail reads its commit index from the entries, and trusts no sender for it. The rule is asserted in `memoryLog.append`, by which every entry enters.

| way in | why the rule holds |
|---|---|
| a leader's append, or its own proposal | it carries the leader's commit index, and the leader proposes nothing behind a step until it has applied it |
| a tail | `provenBy` |
| the disk, at any start | `provenBy` again. It used to prove only all steps but the last, so a log that an older version left wrong is now mended |
| a snapshot | the state has the configuration, and the replica starts from the disk |
| a commit hint | it adds no entry, and only raises the index |
| `recover` and `restore` | they make a new cluster, with a configuration of its own and an empty log |

An acknowledgement now names its entry's term, and a leader drops one that is not of its own entry (`acknowledgesOther`).

**Could the quarantine happen without this bug?** Only under a leader in office that lacks a committed entry, which is the loss itself. A leader that is not yet in office can meet such
an answer honestly, after a hint from a later term, but it sends no `Matched`, and the majority that has moved on denies it a commit. So it needed another loss first, as `--restart=majority` can have, and now does not follow from one.
The choice of a file is in [recover-skips-the-log](recover-skips-the-log.md).

## Tests

The story `tail_ends_a_configuration`, for a growth and for a weekly swap, and `TestALeaderTakesNoAcknowledgementOfAnotherEntry`.

The simulator had missed it in 20,000 seeds. Its faults end within seconds, so no server was away for a whole reshape, and few runs had a second change. A tenth of the seeds are now played
again with long laggards, one reshape after another, and gossip without entries (`sim/laggards.go`). The planted bug `tail-proves-no-commit` takes out the assertion too, and that search finds the harm.

## Cost

Nothing that can be measured: a pass over each append's entries, and a few bytes in each acknowledgement. Older servers' acknowledgements name no term, and are taken as before.

## A wrong guess

That the sender's commit index should travel in the tail. That cures the story, but leaves the rule to the sender, and does nothing for a log that is already on disk.
