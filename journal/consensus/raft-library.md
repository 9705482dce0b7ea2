# Which Raft library, and how much of it to use

## The problem

A membership change must go through joint consensus, and the whole of a server's logic must run in a
simulator. So the library needs joint configurations, and no clock, goroutine or I/O of its own.

## The options

| | joint consensus | can be simulated | |
|---|---|---|---|
| `go.etcd.io/raft/v3` | yes, though etcd does not use it | yes: `RawNode` | chosen |
| hashicorp/raft | no, one server at a time | no, it owns its goroutines and timers | |
| dragonboat | no | no, it owns the disks and the network too | |
| our own | | | Raft is not our idea, and its bugs are the expensive kind |

This was decided by reading, not by measuring. The version is pinned to v3.7.0, unforked, because v3.6.0
can give a stale read on a retried read context.

## What we do not use, and why

Reading the library with asynchronous storage in mind changed the plan in four places.

**Its election timer.** It draws timeouts from `crypto/rand`, which no seed reaches. The first idea was to
replace the process's random reader in the simulator. It is simpler never to tick a follower, and to call
`ForgetLeader` and `Campaign` ourselves. That also let the voters take turns; see [elections.md](elections.md).

**Its snapshots.** `MsgSnap` assumes that the leader sends the state, and that it can be swapped in under a
running `RawNode`. We want it from a follower, and 2 GB of it. So `Storage.Snapshot` always says "not now",
the leader tells a server in gossip that its entries are gone, and that server fetches a checkpoint, installs
it and starts a new replica from its disk. Installing a snapshot and restarting are then one path, which is
tested twice as often. The price is some tens of milliseconds in which that server, already far behind, is away.

**Its synchronous reads.** `Storage.Entries` is called from inside `Step`, so serving a lagging follower would
put a disk read in the loop that answers renewals. Keeping the whole retained log in memory would cost up to
2 GB. Instead the storage says "compacted" for what is not in memory and asks for it to be fetched; the library,
which is never given a snapshot either, simply tries again at the next heartbeat.

**Its timing of vote requests.** With `AsyncStorageWrites`, a candidate's `MsgVote` is released before its own
vote is on disk, and the others' votes alone can elect it. If it then crashes, it returns in the term before,
and those who voted for it will do so again. One server has then led one term twice, and can put different
entries at the same index and term. We hold vote requests until the sync, which adds one sync to an election.

## Configuration entries

The library decides what a `ConfChangeV2` means from its list of changes, and panics at every replay on some
lists. Our entries carry a `Step` in their context and a dummy list. The real changes are worked out at apply
from our own replicated state, so a step that no longer fits does nothing on every server, and the library's
idea of the configuration cannot drift from ours.
