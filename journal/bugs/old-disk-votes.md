# old-disk-votes: by default one rolled-back disk lost writes while the other holder was away

**Fixed.** `--restart=strict` is the default, and has a new rule. Two cases are beyond any rule: [a machine resumed from a memory image](resumed-memory-image.md), and
[old disks that are a majority of an earlier configuration](old-majority-of-an-earlier-configuration.md). Our own pages had admitted some or all of it, and a reviewer of `e249da6` named it as a broken promise.

## How it showed

c is down. a and b commit a grant and a write. a is down, frozen or cut off, and b returns on an image from before. b and c elected, and granted the shard again under the same token.

## The cause

It was a choice ([restarts.md](../consensus/restarts.md)): that pair looks just like an honest one after a power cut, and the default let an honest one serve. But time may be lost, and a right answer may not.

## The fix

A restarted server votes for nobody until it has a *bar*: the end of a log that has all that it can have acknowledged. It then votes only for logs that reach the bar. It gets one in either of two ways.

- From a leader that a majority has confirmed since the restart, as before.
- From a **census** of all the other voters (`lifecycle/census.go`). Fewer will not do: see [two-old-disks](two-old-disks.md).

That alone would stop a cluster whenever a process restarted beside a dead server, which is the weekly swap. So the machine keeps a **witness** outside the volume, in `/dev/shm` or `/run/tenure`
(`hosting/witness.go` has its rules). It counts the log's synced writes, ahead of every acknowledgement. A process that finds its log no shorter takes part as soon as a majority answers.

| what might fool a witness | why it does not |
|---|---|
| a reboot, with the folder on a disk | the file is bound to the kernel's boot |
| a stale file, put back or left by an earlier start | each start draws a run, and saves it on the disk and in the file. One that does not fit is erased before anything is promised |
| the server was started where this witness did not see it: on another machine, in a container with another folder, or by hand | the disk has another run |
| the same, and then it was rolled back to just before that | the volume has been unmounted, and the file is bound to the mount and to the device's `diskseq` |
| a snapshot of the volume was started elsewhere, and the original left as it was | it would. [The other servers](witness-vouches-for-the-id.md) have heard of that run |
| a copy that was vouched for | `vouch` clears the run |
| another user's file, or a link | the folder must be this user's own, and closed to others |
| a folder that is rolled back with the data | it must be in memory, unless the volume's mount shows the rollback |
| a start that writes, and so makes up the count, and is killed | the file is judged and erased before anything is written |
| a damaged file, or one that cannot be written | it has a checksum, and is erased |

What is left is that last case on a volume whose mount the kernel does not show, or that is rolled back while it is mounted: anything but ext4, XFS or F2FS on Linux. There, clear
the witness's folder after any run that did not use it.

Where it must wait, calls are refused with `NO_QUORUM` and a hint, and the log and `cluster status` say for whom. `tenure cluster accept-risk` has the waiting servers settle for a bare majority. It is kept only in their memory, so it is good for one start.

## Tests

The stories `old_disk_waits_for_the_other_holder` and `witness_spares_a_restart`; `TestAWitnessVouchesOnlyForADiskThatHasForgottenNothing`, the tests of `storage/witness`, `TestARiskIsAcceptedForOneStartOnly`
and `TestARestartBesideADeadServerNeedsNoSetUp`. Every story in which a server starts is played in both modes. The simulator has witnesses, and excuses a strict server nothing. The power cuts roll a disk back
under its witness with the other holders cut off.

## Cost

With real processes and honest disks. The old default served in every row within 0.5 s.

| servers | event | now |
|--:|---|---|
| 3 | a rolling restart; a power cut from which all return | serves in 0.1 s |
| 3 | one is down or being replaced, and the process of another is restarted or crashes | serves in 0.1 s |
| 5 | one or two are down, and the process of another restarts | serves in 0.1 s |
| 4 | a power cut, and three return | **waits** ([why](census-of-four.md)) |
| 3 | a power cut, and two return; or one is down, and another *reboots* | **waits** |
| 3 | a power cut, and all return, one with an empty disk ([why](strict-never-serves.md)) | **waits** |
| 5 | a power cut, and three or four return | **waits** |

While it waits nothing is renewed, so every lease lapses at its ttl. All those that it waits for must be in reach of each server that waits.

A write to a file in memory after each sync of the log. Gossip has two more fields, and the identity one.

## Wrong guesses

- That whoever holds a forgotten acknowledgement is a voter. A review had a newcomer elected in a joint configuration that the others did not know to be committed, and lost its first entries. A census now asks
  learners while their step is pending, and leavers if an election has left no entry (`Life.outsiders`, and the story `census_asks_a_learner_that_may_lead`). So a power cut during an election, just after a reshape, waits for the old servers.
- That the root file system cannot be rolled back without a reboot. A container's can.
- That a volume which had run elsewhere would always have been detached. A review lost a write with two folders on one machine, one for the unit and one for a start by hand.
- That a witness which finds the log shorter should quarantine the disk. Then a stale or planted file could destroy a server, and two old disks of three would end a cluster that the third could have mended. It only ever spares a wait.
- That a server could be sure once its log in memory had caught up. A kill before the sync would have left a witness for a disk that had not.
