# power-cut-beside-a-vanished-voter: after a power cut, the others wait for a voter whose data has gone without a trace

**Open.** It costs time and one command, and no data. It is the price of [old-disk-votes](old-disk-votes.md). Found while the rule for restarts was being written.

**How it shows.** Every server reboots. One returns with an empty disk, or on a disk from before its last repair. The rest wait for it, and the status says so. They also wait for a
voter that runs but cannot pass on a longer log, and for the old servers if the power went during an election just after a reshape.

**The cause.** With three, five or seven voters this [cannot be told from a loss](strict-never-serves.md). With six it could, since five answers leave a sound copy of anything that is
committed. But the sixth might be a leader with forgotten acknowledgements in hand, and the census does not yet tell an emptied server from one that is away.

**What was tried.** To take any spare at a voter's address for a lost voter. That serves, and loses a write in the second story of `empty_server_may_have_been_removed`.

**What to do.** If no disk has been rolled back, run `tenure cluster accept-risk`.

**The test.** `TestAllReturnFromAPowerCutAndServeThoughOneVoterHasVanished` and `TestAllReturnFromAPowerCutAndServeThoughOneThatLeftHasGone` in `internal/core/replica`.

## A damaged voter

[A census does not excuse damaged data](census-excuses-a-voter.md), so one damaged identity file after a power cut makes the others wait too. That brings back the symptom of [seat-counts-as-a-configuration](seat-counts-as-a-configuration.md), by another cause.
It can be narrowed. If the aside's log can still be read to its end, a census could excuse it wherever some answer has reached that end. That has not been built.
