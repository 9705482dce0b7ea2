# Restarts

This was a page of the manual, and is kept whole as it stood at `404742ec`, for its details. [The manual](../../docs/design/restarts.md) has the present state.

Raft assumes that a voter never forgets what it has promised. A real server can: its volume may be rolled back, or a snapshot of it
may be started on another machine. Tenure therefore does not count servers. It counts *runs*, and the log says which run of each server counts.

## Runs and seats

A **run** lasts for as long as a server has provably forgotten nothing. The proof is a **witness**, a small file in the machine's memory that is
told of every sync. A run outlives a restart of the process. A reboot, a rollback, a remount or another machine begins a new one.

Each server has one **seat**, and majorities are of all the seats. A vote or an acknowledgement counts only if it comes from the run that has the seat.
When the leader hears a new run, it commits a `SEAT` entry that gives it the seat. A server that has that entry, and has not yet applied it, counts neither run.
Seats are not configurations: they take no number, and do not disturb a reshape.

For example, s1 leads s2 and s3, and the machine of s3 reboots.

1. s3 finds no witness, and draws a new run. s1 and s2 look at its disk, and have no evidence against it.
2. s1 and s2 commit a `SEAT` for that run. This takes one sync, and no election.
3. s3 catches up, and `/readyz` says yes. Another server may now be stopped.

If s3 was in fact a snapshot, and the original comes back, the original's run has no seat. It gets one in the same way, or not at all.

## The census

After a power cut no seated run is left to commit anything. The servers then hold a **census**. Each says where its log ends, and in doing so ends
its run and begins another. A server whose log has all that the answers have may stand for election, and counts the new runs. Its first act as leader is to seat them.

The answers are enough in two cases.

| Who has answered | Why that is enough |
|---|---|
| Every voter | Each commit is on a majority of disks, and only a minority are old, so one answer has it. |
| A majority of the seated runs | They have forgotten nothing. An answer needs no disk, so this serves when one of them has hung. |

A run that began with an answer is the **heir** of the one that gave it, and speaks for it in the next census. So a census that comes to nothing costs nobody a say.
An heir also remembers whom that census asked, and makes no majority with an original whose copy was asked.

A census does not wait for a voter whose data was found damaged or old and was set aside, unless that data shows a commit which the others lack. Nor does it wait for one whose seat the leader has vacated for a repair.
The newcomers of a joint configuration that is logged and not yet applied must answer, since one may have led. But an entry of a later term that only they have is not waited for.
A census also asks the seated run of each server that is away, which may answer when it returns.
It is opened only when a voter needs a seat and a majority knows of no working leader, or when the leader sees that it cannot commit one.

## What waits for an operator

This is the price of safety. A bare majority that needs a new run waits, because it looks exactly like a majority with an old disk whose other holder is away.
Nothing is served meanwhile, and the status names whom it waits for. Start that server. If it will not return, and no disk has been rolled back, run `tenure cluster accept-risk`.
That, like `--restart=majority`, has a census take the new run's answer as if it were seated. Five voters make these cases rare:

- A needed server [reboots while another is dead](../bugs/reboot-beside-a-dead-server.md), or a voter does not return from a power cut. A voter that is being removed counts until its reshape has finished.
- The missing voter [returns empty](../bugs/power-cut-beside-a-vanished-voter.md), or as a copy of its directory, before any leader has seen that.
- After a power cut, the server with the longest log [cannot pass it on](../bugs/restart-beside-a-sick-leader.md), or no server reaches all the others.
- A majority returns on other volumes, by their world-wide ids. Those are snapshots, whose originals may still be there or may have gone on.
- A voter is lost [before another has its seat back](../bugs/census-waits.md). After a reboot that takes one commit, or about a second beside a hung disk or a sick leader. The same holds if a server's seat was vacated and it returns with its data,
  or if a census comes to nothing because all that answered are killed before they have saved that, or because its `SEAT` leaves out one that answered late.

Until a [loss of history](../../docs/operate/disasters.md#history-that-was-lost) is accepted, a server that retired in that history can also [make a working one set its data aside](../bugs/lost-history-is-remembered.md). Its evidence is true, and is what stops an old majority beside the real cluster.

## What no server can detect

An original counts as an old disk until its copy has been seated and has caught up, and again if it is put back into service. So move one server at a time. If a majority is
moved at once by snapshots, on volumes that show no new id, and the originals are later started without the rest, they cannot tell that from a restart.
The same holds for old disks that are a majority of an earlier configuration. Linux shows an id for NVMe and SCSI disks and their partitions, also under encryption, or Btrfs on one disk. None is taken from under LVM or RAID.
An image of a server's memory is noticed only where `/dev/vmclock0` counts resumes, and the server may read it. The systemd unit sees to that, but a container must be given the device.

Evidence narrows this. Servers remember how much each other's disks have held, and a server takes no part until the others, or a leader, have compared its disk with that.
One that has lost a write or a vote sets its data aside and takes a new id. One that is told that its seat has been given away ends its run. No census
closes if most of its disks have been shown to be old.

## Where to read

| File, under `internal/core` | What it settles |
|---|---|
| `hosting/witness.go` | when a run goes on |
| `membership/seats.go`, `replica/consensus/seats.go`, `replica/leader/seats.go` | whose votes count, and how a seat is passed on |
| `membership/census.go`, `heirs.go`, `replica/lifecycle/census.go` | which answers are enough, and who asks |
| `replica/lifecycle/evidence.go`, `risk.go` | evidence against a disk, and an operator's word for one |
| `replica/lifecycle/histories.go`, `membership/epoch.go` | a server that has [a lost history](../../docs/operate/disasters.md#history-that-was-lost) |

[The journal](runs-in-the-log.md) has the other designs.
