# `hold` follows, reports its standbys, and runs drivers

## The problem

A model that put Redis under `hold` as a newcomer wrote 46 lines of shell and two daemons, to repoint standbys and to tell HAProxy. With 16 of 24 databases dead, the cluster said `healthy`. A primary that hung cost 7.7 s.

## What was chosen

**Hooks and drivers have one interface, and a driver runs inside `hold`.** A promoter process for drivers would have kept one path, at about 50 ms of a core for each promotion and a copy of the password in two more processes.
It is not needed. A driver connects, checks the lease and the database's process, and promotes over that connection. Whatever kills the database after that ends the promotion, so the kill is a final stop, and there is no record to write and no doubt to wait out.

**A watch only rings a bell.** A standby that was read for a vacancy must take nothing more from the last holder, and a router's map may still name that one. So each follow begins with a linearizable read and a check of the token.
A reading, a lease and a restart each begin an *era*, and the result of an earlier era is dropped. That is `standby.go`, which is pure and has a seeded test.

To poll each shard in place of the watch would cost the cluster a read for each replica, for ever. The watch costs it one router for each `hold`, for the prefix that the node's shards share. That has not been tried on a large fleet, where nodes whose shards share no prefix would each receive the whole map.

**Unfit waits until it cannot lose a write.** A vacancy waits 5 s for a replica that declines, and not at all for one that is unfit. To be unfit at the moment of a crash would have taken that wait from a standby that is ahead and restarts at once.
So the node is unfit as soon as another is seen to hold the shard, or after those 5 s. Its condition, which bears on no choice, is told at once.

**A quorum changes in three steps.** The cluster gets the union of the members with the lesser number of copies, the database changes, and the cluster gets the new quorum. That one order covers weakening, strengthening and replacing a member.
To remove the quorum in between would have been shorter, and a failover in that moment could have lost writes.

## Figures

`verify/databases`, with Redis at a ttl of 3 s, on three cores of a machine whose load was 60 to 110. The seconds without a confirmed write are from three runs of each fault, and none lost a write.

| fault | seconds |
|---|---|
| a primary is killed | 0.09 to 0.15 |
| a primary hangs | 2.43 to 2.69 |
| a planned move | 0.08 to 0.13 |
| a rolling restart | 0.17 to 0.27 |

300 leaders at rest first took 0.34 to 0.36 cores and 95 to 99 MB, and then 0.19 cores and 92 MB, in one run each. By the profile, 0.07 of the gain came from not asking a driver that names one process for it again at each check.
The rest came from checks that share a tick and timers that are stopped, which were not measured apart.

## Wrong guesses

- We first told only a sound database to follow. A PostgreSQL standby may answer no query until it has more of the log, and one with no data must be able to ask for a rebuild.
- The first test of the watch passed with the watch removed, because a reading for a vacancy also sends the standby to ask. It now uses a pause, in which only the last holder is read.
- We overlooked that the servers refused a member that does not stand, and so the union whenever the one to be replaced had left. They now accept it in a quorum that drops no member.

## Left undone

The sidecar has grown from 4,190 lines to 5,200. Only the time between leases is a pure machine. A reign is still sequential code, and what could be deleted from it each keeps a guarantee for hooks that cannot be killed.
A database that hangs during its own promotion is given up only after `--promote-time`.
