# What is assumed, and why it must be

**A loss that no server can foresee breaks an assumption of [the guarantees](../../docs/guarantees.md#what-they-assume), and is an open bug all the same.** This page has each proof, so that it can be attacked.
A model wrote them, and another [has tried to refute them](#an-attempt-to-refute-them).

Each proof gives two runs. In the *honest* one Tenure has promised to serve with no operator. In the *harmful* one, serving loses something. If the servers have the same disks and memory and hear the same in both, they act alike.
So to refute a proof, name something that a server can read which differs between the runs, or a promise that should be given up. That has happened three times: [volumes have ids](../bugs/majority-moved-at-once.md#volumes-ids),
[hypervisors count resumes](../bugs/resumed-memory-image.md#the-hypervisors-count), and [later writes outlive damage](../bugs/rot-in-the-tail.md#notes-in-the-log).

One thing would tell most of these runs apart: a store outside the cluster that cannot go back, such as a TPM's counter or another service, if it is written before each acknowledgement. That only moves the assumption to the store,
and puts its time and its outages into every commit. The proofs assume that there is none.

Each test breaks its assumption, and is marked as expected to fail, so it fails if the harm ever stops showing. The servers are a, b and c.

## resumed-memory-image

- **Given** that the hypervisor shows b no count of resumes, and that b's disk is put back with its memory.
- **Honest.** c is down. The machine of b is paused, and a dies just then. Later b goes on, and c starts. They are a majority that has forgotten nothing, and must serve.
- **Harmful.** b is imaged at that same moment, and goes on to commit a write with a. Then a dies, b is resumed from the image, and c starts.
- **Alike,** since all of b is in the image, and c was down. A clock from outside shows the same gap in both.
- **The way out** is to take every long pause for a reboot. A paused server beside a dead one would then stop the cluster, and b must first learn of the gap, which its own clocks do not show.
- **Tests.** `TestAMachineThatIsResumedFromAnOldImageOfItsMemoryLosesNothing` and `TestAServerThatIsResumedFromAnImageLosesNoGrant` in `internal/core/replica`.

## majority-moved-at-once

- **Given** that the snapshots' volumes show no id, or the same ids as their originals. The disks under LVM, RAID or a Btrfs of several count as no id, since they can be changed in service: the same change is seen after that as after a snapshot.
- **For the originals,** the honest run is that the processes of b and c restart while a dies. In the harmful one, their snapshots have meanwhile committed with a. The originals' disks and witnesses are the same in both.
- **For the snapshots,** the honest run is that b and c move to other machines with their own volumes, and all three are there. They must then serve. In the harmful one they are copies.
- **The ways out** are to wait for an operator whenever a majority is on other machines, which rescheduled pods are in plain use; or to give up the witness, so that no restarted process makes a bare majority.
- **The first has since been taken,** so the proof holds only where machines show no id either. The honest run of the snapshots is then a reboot.
- **Test.** `TestOriginalsOfAMajorityThatWasMovedAtOnceLoseNothing` in `internal/core/replica`.

## old-majority-of-an-earlier-configuration

- **Given** that the old disks come back after a reboot, and under the ids of their own volumes or with none.
- **Honest.** a, b and c lose power, and all start again. They must serve.
- **Harmful.** c loses power at that moment. a and b grow the cluster to five and go on. Later they are put back to that moment, and start with c while d and e are away.
- **Alike,** since no disk of the three has heard of d or e.
- **The way out** is to refuse a reshape unless every old voter stores it. A dead server could then never be replaced, and it would not help if all three were put back.
- **Test.** `TestOldDisksThatAreAMajorityOfAnEarlierConfigurationLoseNothing` in `internal/core/replica`.

## rot-in-the-tail

- **Given** that the machines have rebooted, and that the damaged write is the last of which the disk keeps any trace: no later write's note survives, and the identity was not saved after it.
- **Honest.** The power goes while a and b sync a write, and leaves wrong bytes in it on both. All three start again, and must serve.
- **Harmful.** Both syncs finish, the write is acknowledged, the power goes, and the same bytes are then damaged on both. That is two bad disks of three.
- **Alike,** byte for byte, unless the disks promise that an unfinished write is whole or absent. Writes of several sectors have no such promise.
- **The ways out** are a second sync before each acknowledgement, which doubles a commit's time and only needs more damage; or to wait for an operator when a majority's last writes are torn, as after an ordinary power cut under load.
- **Test.** `TestRotInTheTailsOfAMajorityIsNoticed` in `internal/core/replica`.

## census-excuses-a-voter

- **Given** that a has rebooted, and that nothing which can be read of c's data shows the write to have been committed, or a's disk to be old.
- **Honest.** The power goes before a write has reached a, and c's disk is damaged. That is one bad disk, so a and b must serve, even if the write is in c's log.
- **Harmful.** a and c have acknowledged the write. The power goes, c's disk is damaged in the same way, and a is put back to before the write.
- **Alike,** since a and b have the same disks in both, and c says the same.
- **The way out** is never to excuse a voter, so that one damaged disk after a power cut needs an operator.
- **It has since been taken for damaged data.** What remains is that c is caught with an old disk, and a is not.
- **Test.** `TestTwoOldDisksOfWhichOneIsCaughtLoseNothing` in `internal/core/replica`.

## lost-history-goes-unseen

This is what follows from any of the five above, and bounds their harm.

- **Honest.** Every server loses power, and a node then asks for a vacant shard. It must be granted.
- **Harmful.** The same disks have been put back, and the lost history had granted that shard to a node that has not called since.
- **Alike,** until a node or a server that knew of the lost history is heard. Grants then [stop](../bugs/lost-history-goes-unseen.md#grants-stop-where-the-loss-shows).
- **The way out** of the second holder is to grant nothing for 61 s after each census, as after a restore. Every power cut would then delay each failover by that long.
- **One part has a cure that we declined.** [Tokens from clocks](tokens-from-clocks.md) would keep the second holder's token above the first's. The lost writes and the second holder would remain.
- **Test.** `TestANodeThatKnewNothingOfALostHistoryGetsNoTokenOfIt` in `verify/sim/world`.

## repeats

- **Honest.** A holder puts a value, and means to put the same value again. Both must take effect, since another of its writes may lie between them.
- **Harmful.** It puts the value, the answer is lost, and it retries with no request id.
- **Alike,** since the server gets the same bytes, and cannot know that its answer was lost.
- **The way out** is to require an id of every write. That would refuse the plain calls over JSON that the interface allows, and a caller could still draw a new id for its retry.
- **The harm** is one more revision, or an older value of the same holder over a newer one. Both copies need the live token, so no other holder's write is touched.
- **Test.** `TestARetriedWriteTakesEffectOnce` in `verify/sim/world`.

## pg-resumed-memory-image

This holds for any node.

- **Given** that the hypervisor shows the node no count of resumes. Where it does, the node [ends](../bugs/evidence-goes-unread.md).
- **Honest.** A primary holds its lease, and answers a read without asking another machine.
- **Harmful.** It is imaged at that moment, commits more or loses its lease, and is resumed from the image. It gets the same read.
- **Alike,** since its memory and its clock are in the image.
- **The way out** is a commit before each answer, which [was tried](../bugs/pg-resumed-memory-image.md#a-second-trial-against-the-stale-reads), and made reads 6 to 13 times slower.
- **The harm** ends when its own clock ends the lease, or a standby contradicts it.
- **Test.** `TestAPrimaryWhoseMachineIsPausedDoesNotWakeBesideItsSuccessor` in `verify/e2e`, for [the known issue](../bugs/paused-machine-leads-again.md).

## An attempt to refute them

A model that had written none of this read each proof beside the code and its test. Four claimed too much, and what they had covered was [a bug](../bugs/evidence-goes-unread.md). The words above are as narrowed.

| proof | result |
|---|---|
| rot-in-the-tail, old-majority-of-an-earlier-configuration and census-excuses-a-voter | The honest run had a power cut, but the tests had no reboot in the harmful one. The witness then tells them apart. The tests now reboot. In the third, c's identity can also show a to be old |
| pg-resumed-memory-image | It assumed away a count that a node could read as cheaply as a server does |
| resumed-memory-image and majority-moved-at-once | They stand where there is no count and no id. But the systemd unit hides the count, and some ids are not read. The second's honest run was a reboot, which a machine's id tells from a move |
| lost-history-goes-unseen | It stands, and now names the wait that would prevent the second holder |
| repeats | It stands for the servers. The caller can tell, which is why the id is its duty |

In every harmful run, the node that was given the lost answer can tell too. It does so only when it next calls, which may be after the servers have had to decide.
