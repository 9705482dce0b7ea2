# One server at a time, or joint consensus

## The problem

Operators go from 3 to 5 to 7 servers, and replace all of them, with no maintenance window. Two majorities must
never form.

| | one server at a time | joint consensus |
|---|---|---|
| why it is safe | neighbouring sets always share a majority | every decision needs a majority of both sets |
| a full swap of three | six changes, through even sizes | one |
| how it splits | leaders of two terms each start a different change from one base (found in 2015; cured by first committing an entry of one's own term) | a server that forgets how far the log is committed counts by a set two changes old |
| how it stalls | replacing one of three servers in three zones passes through 2 or 4 voters, where one zone's loss stops it | it needs two majorities, and cannot be abandoned once entered |

We use joint consensus for every change, even of one server, so that there is one path and it is the tested one.
Its weakness, needing two majorities with no way back, is met by entering only when every newcomer has kept up
for two seconds, and by leaving at once. On an idle cluster of six processes on one machine, a full swap was joint
for 8 ms, including the move of leadership.

## The library's traps

The library puts a configuration in force when it is *applied*, not when it is appended as in the thesis. What a
server knows to be committed therefore decides which majority it counts. Ten failures were reproduced on the bare
library before any of Tenure was written. Each is now a script in `internal/core/replica/testdata`.

| what goes wrong | the guard |
|---|---|
| a restart with an old commit index elects a second leader | the commit index is written with every batch of entries, and raised at start (`committedAtStart`) |
| the old servers are switched off before the new know that they have left | a barrier commits before the operator is answered |
| voters disagree about which configuration is in force, and none can win | commit hints in gossip (`useCommitHint`) |
| the joint entry commits although the new majority is dead | the health check (`mayEnter`) |
| a second change is silently swallowed, or panics at every replay | steps name the state that they expect (`State.Apply`) |
| a removed server raises the term | its messages are dropped, and it is told (`State.Removed`) |
| a stale read | reads on the leader only, never fewer than three voters |
| a handover to a server that does not know that it votes | `successor` requires the applied configuration |
| a snapshot from a follower | installed before the `RawNode` starts |
| a disk that forgot | never used under its old id; see [restarts.md](restarts.md) |

## Telling a removed server from a new one

Both are unknown ids, and one must be ignored while the other must be heard, or a lagging server deadlocks. A list of
removed ids would grow for ever. Instead each envelope carries the number of the newest configuration that its sender
knows. A server knows none from before it joined, so if it is not in ours and knows nothing newer, it has been and gone.

## Promotion

etcd promotes a learner at 90% of the leader's index, and in our measurements before the design did so 9 to 21 s before
the learner had caught up. We use time: the leader samples its commit index, and a learner's lag is how long ago that
passed what the learner has stored and applied. It must stay under half a second for two seconds. A learner that cannot
is reported with the reason, and waits for the operator; nothing is ever removed for being slow.

## Keeping the log for a download

The plan was a pin, set by the leader and replicated. Every server already hears every other's position and download
in gossip, so each simply keeps what anyone still needs, between 256 MB and `--log-limit`. Nothing has to be unpinned.
