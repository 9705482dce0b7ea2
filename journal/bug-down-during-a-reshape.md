# down-during-a-reshape: a voter that was stopped during a reshape came back as if it had rebooted

**Fixed.** Found by two testers who had not written the code. It was the price of [our own fix](bug-witness-vouches-for-the-id.md), and lost no data.

**How it showed.** c is stopped, and a is replaced by d. Then b dies, and c is started on the same machine and disk. c and d are a majority, but served nothing until `tenure cluster accept-risk`.

**Cause.** d had never heard c, and so could not rule out that a snapshot of c had run meanwhile. The old voters knew, and nobody asked them.

**Fix** (`lifecycle/handover.go`). As it enters the joint configuration, each old voter remembers its notes, and gossips those of the servers that are away. A server takes a run on which a majority of the old voters agree. The argument is at the head of the file.

The simulator then found a sibling, in seed 893. Two newcomers were killed before their identities were saved, applied the reshape again, and doubted each other again. The witness now keeps the number of the last configuration that the notes were held against.

A voter that has slept must now doubt its own notes, since it no longer has to recover. At first it did so after any two configurations, and eight seeds of 10,000 waited, some after changes that had only been cancelled. It now doubts only if a voter may have gone.
For the rest, the simulator counts a server as unwitnessed if it is about to meet such a sleeper. Before this fix it counted the sleeper itself so.

Another tester then broke the fix in three ways, and each is mended.

- It doubted even the servers that had just been heard. A voter that was killed in the next millisecond, while a dead one was being replaced, then stopped the cluster. Those are spared again (`running-voters-doubted`).
- An old voter spoke only of those that it missed itself. A newcomer that alone could not reach a snapshot later took in its original, and a write was lost (`handover-only-of-the-absent`).
- A server of an earlier version had no run with which to clear a doubt, and so waited at its upgrade (`earlier-version-left-in-doubt`).

**Tests.** The story `notes_are_handed_over`, with the planted bugs `notes-not-handed-over`, `handover-by-one-voter`, `notes-doubted-twice`, `sleeper-keeps-its-notes` and `sleeper-always-doubts`.

**Cost.** Gossip, the identity and the witness each have one more field. The handover is kept in memory only. If the old voters disagree, or are lost or restarted in the moment of the step, the server that was away still waits
[as after a reboot](bug-reboot-beside-a-dead-server.md). So it does beside a voter that has itself slept through that step.

**What is left.** By reading, a newcomer keeps a stale note if a server is stopped, and its snapshot started and caught up out of that newcomer's hearing, all within the second before the step.
