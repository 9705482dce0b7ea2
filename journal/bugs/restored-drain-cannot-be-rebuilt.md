# restored-drain-cannot-be-rebuilt: after a restore, the advice about a node that was drained does nothing

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** A shard has two replicas with bare numbers. Drain one, take a backup, undo the drain, move the shard there and write. After a restore the shard waits, and `lease get` says to run `node rebuilt`, "and otherwise stop it". The first changes nothing. The second promoted the laggard on 699a9561, and leaves the shard waiting since [a restored shard waits for all of its replicas](first-node-wins-after-a-restore.md). `node drain --undo` ends the wait, but no message says so.

**Cause.** `placement/choice.go` sets `Suspect` for a drained node of a restored cluster. That is no mark, so `node rebuilt` cannot end it, and yet it is explained as one.

**A cure to try.** Give that obstacle a message of its own, or log it as a mark.

**Test.** `TestTheAdviceForADrainedReplicaWorksAfterARestore` in `internal/core/placement` is expected to fail.
