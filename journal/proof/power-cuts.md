# Power cuts under the real host

## The problem

The simulator runs the replica in a model of its host. The storage packages are each crashed before every write, but alone, with no Raft above them.
The lab kills real processes, and a killed process loses nothing that it wrote: the kernel syncs it anyway. So nothing tested the few lines that join the two
halves. We knew because three bugs planted there by hand survived every test: cutting the log to what the state has applied instead of what it has
flushed, starting every replica as if its disk had been checked, and not syncing a vote.

## Which clock

1. **`testing/synctest`,** for simulated time. It was the plan. But its clock moves only when every goroutine is blocked on a channel, a timer or the like,
   and waiting for a mutex does not count. A slow sync is a sleep, and Pebble syncs while it holds the mutex of its commit pipeline. One goroutine appending to
   a `raftlog` while another trimmed it took 0.02 s in a bubble with instant syncs. With syncs of 1 ms it hung until the test timed out, with the append waiting in
   `commitPipeline.prepare` and the clock unable to end the other's sleep. With instant syncs there is no window in which to cut the power. Nor would a seed have
   replayed, since the bubble does not fix the order of goroutines.
2. **The real clock.** Chosen. A seed takes 25 s and mostly waits: 600 of them used 62 minutes of processor time, which is a quarter of a core each. So several
   run on each core at once, and simulated time could have given no more seeds than the processors have time for anyway. The price is that checks may not depend on speed.
   None of the safety checks does, and progress is given a minute.

Go cannot kill a goroutine, so a dead server's are parked at their next call to the disk, and its connections fall silent. That leaks its memory. The search gives each seed
a process, which also says which seed a panic belongs to.

## Do not wait for the coincidence

An unsynced vote does harm only if the voter loses power before its next sync, returns within the same term, and meets a second candidate. Random cuts would
hardly ever arrange that. But the fault is there from the moment that the vote leaves. So the network reads every envelope, and at each vote the sender's disk is
copied as a power cut would leave it, and opened as a server would open it. The same is done at changes to the disk, with no message: could a server start from this?
A run has about 8 real cuts and 280 imagined ones. The third bug has a rule of the same kind: nobody can have checked a server's disk before answering it, so its first
envelope must take no part.

| planted bug | found in, with the build | by |
|---|--:|---|
| log cut to what is applied | 5 s | an honest disk that would be quarantined |
| every start trusted | 4 s | taking part before any answer |
| vote not synced | 4 s | a vote that the disk does not have |

Those are with 16 seeds at a time.

## Where to cut

Nearly all changes to a disk are appends to the log, and the dangerous ones are the few renames that install a snapshot or set data aside. A list of interesting
paths would go stale with the directory's layout. Instead a change's kind is its call and path with the numbers taken out, and the nth of a kind is chosen with a chance
that falls as 1/n. Each kind then gets about the same attention, and a new one gets it unasked.

## What it found

The first 120 seeds, with cuts, kills, stops, partitions, slow syncs and lost disks, found nothing. The next 120 added failed syncs and rot, and found two bugs.

1. **A whole data directory could vanish in a power cut.** A server was killed between creating its directory and syncing the parent. The next process found the directory there and
   did not sync the parent either, so all that it went on to sync hung from a name that was not on the disk. It showed as a server acknowledging entry 206 from a disk
   with no log at all. An operator's own `mkdir` is the same case. The crash tests of the directory had missed it because each crash there ends in a disk where all that is left counts as synced:
   it takes a kill and *then* a cut. `MakeDir` now syncs the parent of a directory that it finds. Common Linux file systems would probably have saved the name
   along with a later sync, but they do not promise to.
2. **A damaged value stopped the server instead of costing it its id.** For a value in a file of its own, Pebble's `Get` succeeds and the error comes from closing the read. That
   error was not marked as corruption, so the host took it for a failing disk.

It also showed that Pebble 2.1.7 answers a failed sync of a file of values with a nil dereference, and one of a directory with a panic. Either stops a real server, which is what is promised. Here it
would stop them all, so only Tenure's own files fail.

## What the other planted bugs taught

Seventeen more were planted for this search, to look for blind spots, and four were missed in 48 seeds.

- *A snapshot's files not synced* was no bug: Pebble's wrapper syncs a file as it closes it. With that turned off too, it is found.
- *The replica not told of a cut* was missed because followers were always served from the 16 MB of log in memory, which also meant that the host seldom read its log from disk.
  The cache is now a knob, and it is found.
- *A snapshot that always empties the log* needs a follower whose log has passed the snapshot while its commit index has not. It is left to a test of the directory.
- *A needless snapshot installed all the same* was not found. Slow downloads and logs of different lengths were added to reach it,
  and a snapshot was still needless only 3 times in 600 seeds. It is [found now](#the-needless-snapshot).

## Ten bugs chosen blind

Whoever has written a harness plants the bugs that it can find. So ten more were [chosen from the host's source alone](blind-bugs.md), and written down before any
test was read. Two of them, and one reserve, turned out to be planted already, and the next reserves took their places. Each was then given 200 seeds of the search as it stood,
and the tests of `internal/storage` and `internal/server`. The four that those tests missed were also given `verify/e2e`.

| planted bug | the search, at the first try | an ordinary test |
|---|---|---|
| `append-wipes-hard-state` | seed 12 | of the directory |
| `conflict-keeps-last-entry` | seed 34 | of the log |
| `feed-starts-at-zero` | seed 1 | end to end |
| `founding-not-awaited` | seed 34 | **none** |
| `unsynced-writes-counted` | seed 75 | **none** |
| `two-checkpoints-mixed` | seed 85, doubtfully | of snapshots |
| `failed-sync-only-logged` | **missed** | of the log |
| `rot-sent-in-a-snapshot` | **missed** | of snapshots |
| `verdict-not-recorded` | **missed** | of the directory |
| `download-not-forgotten` | **missed** | **none** |

So the search found six, the tests seven, and one survived both. The doubtful one ended a seed's process without naming a promise. The hunt keeps no trace, and twenty more runs
of that seed passed, so we do not know that the bug was the cause.

**The storm cures what it should expose.** `download-not-forgotten` leaves a process unable to begin a second download. It takes a first download that ends without an install,
which was rare, and then a second need before the next restart, and the storm restarts every server every few seconds. More faults would only have meant more restarts. What was missing
was a process that lives long through rare events. Half of the runs now end in calm weather with a straggler, which is left behind twice. Each of its downloads is held at a sync while something
happens: a leader with a longer log overtakes it, or the power fails there, or everywhere. Holding a download until the mishap is over does what slowing it and hoping did not. Snapshots were discarded 75 times in 200 seeds.

**Three were left to coincidence,** against the rule above, since each is a fact about a disk at one instant.

- `founding-not-awaited` was found only because a founder lost power just after it had answered, and then a second founder's disk was wiped. That seed failed again in 2 of 24 runs.
  Votes were held against the disk, but the operator's answers were not. Half of the runs now found their cluster step by step, with an autopsy at each answer.
- `unsynced-writes-counted` needs the identity to be saved during one sync of the log. A slow disk slowed both alike, and so kept them in order. Now one part of a directory can be slow by itself, and
  each of its syncs ends with an autopsy.
- `verdict-not-recorded` does harm only if the witnesses are away when the server comes back, and a rollback waits until they are all there. Now data that is about to be set aside must
  already be unfit to start from.

Those three and `download-not-forgotten` are now found within the first 16 seeds. The last takes a minute and a half, because progress is given a minute.

**Two are still beyond the search,** and name the tests that find them. It fails no sync of Pebble's, for the reason above, and its rot seldom meets a download. `conflict-keeps-last-entry`
and `two-checkpoints-mixed` name tests too, which take seconds where the search took a minute or two.

**Two wrong turns.** `feed-starts-at-zero` needs a watcher that is behind a restarted leader, so we wrote a second watcher that resumes from old revisions. When the search found the bug without it, twice, within 16 seeds,
we took it out as needless. A later hunt, on newer code and a busier machine, missed the bug in 200 seeds. One lucky find does not show that a case is covered, and the watcher is back.

The nodes at first went on writing after the storm, to leave the straggler behind. That made progress depend on speed: under the race detector on a busy machine a reshape did not finish in its minute. With two such runs
to a core all four failed, since leaders lost office or learners never kept up for 2 s on end. Now the load ends with the storm, as it always had, and the log grows only when a step needs it to. All four pass so.

### The needless snapshot

A server that installs a snapshot from before its commit index breaks no promise to a caller, because the directory does not rely on the replica's word. If the snapshot is older than the log's base, `vet` refuses it.
Otherwise the log holds its last entry, and is kept whole with its term and vote. What is left is an earlier state and all the entries after it, which is what any power cut leaves, since the state is flushed late.
The server loses time, and its office if it leads. With the bug planted and the nodes still writing, 96 seeds with storms of 4 s took a state back 40 times, and every other check passed.

It is still work thrown away, and `Wants` is there to prevent it. So the search now requires that no state is replaced by an earlier one, and found the bug within 16 seeds.

Since [a rotten state can be replaced](../bugs/swap-meets-old-rot.md), the directory itself brings an older snapshot up to date from the log. So the bug takes no state back, and 200 seeds did not find it. The search keeps its
rule, and `TestASnapshotThatTheReplicaDoesNotWantIsDiscarded` finds the bug at once.

## Rules that both hosts need

Read side by side, the server's host and the simulator's each had their own copy of three rules, which are now in `core/hosting`. Two agreed: how far a log may be cut, and what a
snapshot leaves of the term and vote. Moving them left the traces of 150 simulated seeds as they were, byte for byte. The third did not: a real server that is asked to stop stays for 300 ms
so that its sessions can move, and a simulated one left as soon as it was idle.

Which index is handed to the rule as flushed is still each host's own business. That is where the first planted bug was, and it is why sharing rules does not replace running the real host.
