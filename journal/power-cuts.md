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
- *A needless snapshot installed all the same* is not found, and is not among the planted bugs. Slow downloads and logs of different lengths were added to reach it,
  and a snapshot was needless only 3 times in 600 seeds.

## Rules that both hosts need

Read side by side, the server's host and the simulator's each had their own copy of three rules, which are now in `core/hosting`. Two agreed: how far a log may be cut, and what a
snapshot leaves of the term and vote. Moving them left the traces of 150 simulated seeds as they were, byte for byte. The third did not: a real server that is asked to stop stays for 300 ms
so that its sessions can move, and a simulated one left as soon as it was idle.

Which index is handed to the rule as flushed is still each host's own business. That is where the first planted bug was, and it is why sharing rules does not replace running the real host.
