# resumed-memory-image: a server that is resumed from an old image of its memory votes on what it has forgotten

**Fixed** where the hypervisor counts resumes, as the last section says. The rest is [an open bug](../consensus/assumptions.md#resumed-memory-image). Found while the rule for restarts was being written.

**How it shows.** c is down, and the machine of b is imaged while it runs. a and b commit a write. a is away, b is resumed from the image, and c starts. b and c elect a leader that lacks the write. If a is there, it finds b out.

**Why there is no fix.** Take the run in which the machine of b is merely paused at the moment of the image, a dies just then, and b is later resumed. b and c have the same memory, disks and witnesses in both, and hear the same.
In that run they are an honest majority, and must serve.

**What was tried.** To treat a long pause as a restart. But the guest's monotonic clock is in the image too, and its wall clock is put right only later, by which time the election is over. It would also stop a cluster at each pause beside a dead server.
Some hypervisors change a generation id on such a resume, but Linux tells a process of that only by an event that comes after the process runs again.

To read the host's clock before each vote, as KVM's `/dev/ptp0` allows, could not be tried for want of such a machine. It would not escape the argument: an honest pause shows the same jump, so that majority would have to wait too.

**What to do.** Snapshot disks only, or reboot a machine before it rejoins the network after a resume.

**The test.** `TestAForkIsReportedUntilItsLossIsAccepted` in `verify/sim/world` plays a follower, and a leader, that is resumed. It requires that the loss is detected.
`TestAMachineThatIsResumedFromAnOldImageOfItsMemoryLosesNothing` in `internal/core/replica` requires no loss, and is expected to fail.

## The hypervisor's count

Linux can now map a page of the hypervisor's, `/dev/vmclock0`, whose generation changes before a resumed guest runs. The loop reads it after each turn has taken its input, and before any of the turn's effects are carried out.
If it has changed, the effects are dropped and the server starts again in the same process. The generation is part of the witness's setting, so that start is in a new run, as after a reboot.

An image that is taken just after the reading repeats one turn's effects, which is a duplicate message. To begin a new run within the replica would have kept the connections, but each part that trusts its memory would have needed a rule.
The cost is one load from memory in each turn, which was not timed.

`TestAServerThatIsResumedFromAnImageMakesNoBareMajority` fakes the page with a file. No real hypervisor was tried, and the layout is from the kernel's published header.
