# down-during-a-reshape: a voter that was stopped during a reshape came back as if it had rebooted

**Fixed** by [runs in the log](../consensus/runs-in-the-log.md), which replaced the partial fix below. Found by two testers who had not written the code. It was the price of [our own fix](witness-vouches-for-the-id.md), and lost no data.

**How it showed.** c is stopped, and a is replaced by d. Then b dies, and c is started on the same machine and disk. c and d are a majority, but served nothing until `tenure cluster accept-risk`.

**Cause.** d had never heard c, and so could not rule out that a snapshot of c had run meanwhile. The old voters knew, and nobody asked them.

**Fix** (`lifecycle/handover.go`, which has the argument).

- As it enters the joint configuration, each old voter remembers its notes, and gossips them. A server takes a run on which a majority of the old voters agree.
- Notes are doubted only when the joint configuration has ended, and only if the server is a newcomer or a voter may have gone. One that has just been heard is spared.
- A doubt does not count for a restarted server, but for half a second it does not count against it either. The others may be enough.
- The witness keeps the number of the last configuration that the notes were held against, so that a server which is killed does not doubt them twice.

**Tests.** The story `notes_are_handed_over`. Each rule has a planted bug that names it.

**Wrong guesses.** Two testers and the simulator broke the first versions, in these ways.

| the guess | what came of it |
|---|---|
| doubt everybody, since whoever runs clears that at once | a voter that was killed in that millisecond, while a dead one was being replaced, stopped the cluster |
| doubt as the joint configuration begins | so did a newcomer that had missed that step |
| spare whoever is live | that clock stands still in a pause. A paused voter kept a stale note, and a write was lost |
| speak only of those that are away | a newcomer that reached the original and not its snapshot took the original's word, and a write was lost |
| a voter that has slept must always doubt | eight seeds of 10,000 waited, some after changes that had only been cancelled |
| doubt a server of an earlier version too | it has no run with which to clear that, and waited at its upgrade |

**Cost.** Gossip, the identity and the witness each have one more field. A server that is in doubt begins to recover half a second later.

**What is left.** A voter that has slept through the end of a change must doubt its own notes. If a server restarts just as that voter wakes, and they are a bare majority, they wait [as after a reboot](reboot-beside-a-dead-server.md).
`TestARestartedServerServesBesideAVoterThatHasSleptThroughASwap` is expected to fail. The simulator excuses that wait too, which makes it laxer than it was, as a reviewer said. It then requires service once the operator has acted.

Nobody hands over a note of a newcomer, so one that is down as its change ends waits too (`TestANewcomerThatWasDownAsItsSwapEndedServesBesideADeadServer`). No cure has been tried.
A tester who killed servers at each step of a reshape, and then a minority, met these waits in 17 of 379 episodes. ea29f3c, which loses writes to a moved disk, had none in 91.

The handover is kept in memory only. If the old voters disagree, or no majority of them is there without it, the server that was away still waits.
By reading, a newcomer that misses the handover keeps a stale note if a server is stopped, and its snapshot started and caught up out of that newcomer's hearing, all within the second before the change ends.
