# witness-vouches-for-the-id: a disk voted at once, though a snapshot of it had run on another machine

**Fixed.** Found by a tester who had not written the code. It was in [our own cure](old-disk-votes.md) for old disks.

**How it showed.** A migration is undone. b is stopped, and a snapshot of its volume is started on another machine, where it acknowledges a write while c is down. Then b is started on its first machine again, which was neither
rebooted nor unmounted. With a away, b and c elected. The write was lost, and two nodes held the shard under one token.

**Cause.** A witness shows that *this disk* has lost nothing. We took that to show that *this id* had promised nothing more.

**Fix** (`lifecycle/runs.go`). Each start already draws a run. A disk now keeps its last hundred, and every server notes the run in which it last heard each id.

- A witnessed server takes part only when a majority, with itself, knows of no run that its disk has not had. If one does, it recovers like a disk with no witness.
- A server with no witness recovers only once its run has been noted by servers that meet every majority. So every later majority has one that knows.
- The note goes into the noter's own witness before it is mentioned. So it outlives a kill, and yet waits for no disk.
- A noter that has had to recover may have lost the note, and so bears out no server that it has not heard since. One that is being checked itself counts only if it has heard a majority.
- The notes are those of one configuration. A second tester lost a write by replacing a noter while the server was down. A third lost one by notes that newcomers had taken as learners.
  So a server doubts its notes of those that are away, when a change has made it a voter or has removed some, until [the old voters have spoken for them](down-during-a-reshape.md).
  The second tester lost another by the majority of a configuration that had ended. It must be one of the newest that the server has heard of.

**Tests.** The story `witness_of_a_disk_that_was_left`, and `TestAWitnessDoesNotVouchForADiskWhoseSnapshotHasRunElsewhere` with real servers. The simulator has the fault *moved and back*, by which it finds the planted bug
`witness-vouches-for-the-id`. The other rules are planted as `recovers-unheard-of`, `heard-runs-not-restored`, `contradiction-forgotten`, `lost-note-bears-out`, `newcomer-bears-out`, `shrink-loses-the-notes`, `borne-out-by-an-old-majority` and `left-disks-bear-each-other-out`.

The simulator excuses a bare majority's wait if any server has a note against one of it. That is laxer than it should be, as a reviewer said: a wrong note would excuse the wait that it causes. The stories and the hostile search make no such excuse.
The new rule also hides some older planted bugs from the searches that used to find them. `witness-not-told` now has a test of its own, and the two of the census have only their stories.

**Cost.**

- A restarted process takes part a round trip later, and shows as `verifying` until it reaches a majority itself. The leader alone used to do. `tenure cluster accept-risk` ends that wait.
- A rebooted server must reach as many voters as confirm its leader: both others of three. The leader's word alone used to do.
- A server waits as if it had rebooted if the old voters could not [hand over their notes of it](down-during-a-reshape.md) in a reshape, if a copy of its disk has been started meanwhile, however briefly, or if a voter that it meets has rebooted while it was down, or has missed a hundred of its starts, failed ones included. So it does after going back to an earlier version and forward again.
- Gossip, the identity and the witness have new fields. Versions without them still talk to these, and are not protected.

**Wrong guesses.** To set a contradicted disk aside: the other run may have promised nothing, and one stale note could then destroy a sound server. To wait until the notes were on disk: one hung disk would then keep a rebooted server out.
To pass the notes on through the leader: that left half a second in which a server could recover unnoted.
