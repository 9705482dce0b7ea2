# restart-beside-a-sick-leader: a healthy majority that had restarted waited for a sick leader for ever

**Partly fixed.** What is left cannot be told from a loss. Found by a reviewer of `e249da6`.

**How it showed.** The leader lost its large packets, and a voter that was needed restarted. No write succeeded again, and the status was green.

**Cause.** A restarted server may have forgotten what it acknowledged, so it refused every log that ended before that of a server which was present, with no limit in time. The sick leader had the longest, and could pass it to nobody.
The hostile search restarted no sound server, and so missed this.

**Fix.** A server whose process restarts has [a witness](old-disk-votes.md) that its disk is the one that it left, and takes part at once.

One that has rebooted has none, and gives up only on entries that cannot have been acknowledged. Just one server knows which those are: the leader that wrote them, since nobody else commits by counting copies of its term. So

- a leader that has accused itself steps down, if a restarted voter awaits an entry of its term and another server has all that it committed (`Judge.inTheWay`);
- a server that has ceased to lead says where its commits ended (`consensus/abandoned.go`), and the bar leaves out the rest of that term, in whosever log (`recovery.needed`).

A later leader may still have committed those entries. But it did so with one of its own, on a majority of disks, and that sets a higher bar.

That was enough in the simulator, and not for real servers. The leader's new connection to the rebooted voter began with half a second of queued gossip, which made large packets, so the voter never heard it at all. A new control connection
now begins with no backlog (`TestANewControlConnectionBeginsWithNoBacklog`).

**Tests.** The story `sick_leader_abandons_its_tail`, with three planted bugs, and `TestSoundServersServeAfterARestartBesideASickLeader` and `TestSoundServersServeAfterARebootBesideASickLeader` in `verify/sim/hostile`.
That search now has [three more kinds of cluster](../proof/each-search.md#hostile-clusters), in which sound servers restart or reboot and the ill share a bad link.

**Cost.** Two fields of gossip. A leader that is only late may step down once for a rebooted voter, and be elected again.

**Wrong guesses.**

- To give up on the holder of the longer log after a second of sending in vain. No cluster then hung, but with an old disk that loses a write.
- To let a leader speak while it is still in office. An acknowledgement from before the reboot may be on its way to it: that is the planted bug `leader-abandons-while-it-leads`.
- To step down whenever it is awaited. A leader that was feeding a voter on a narrow link then began again from nothing (`queued_entries_are_no_sign_of_life`).

**What is left.** If the sick leader has itself restarted, as in a power cut, nobody knows what it committed, since a commit index is not synced. Its tail is then just what it would be had the rebooted voter acknowledged it and been
rolled back. The voter names it and waits, as it does [for one that is dead or silent](reboot-beside-a-dead-server.md). Mend the link, or stop that server and run `tenure cluster accept-risk`.
`TestSoundServersServeAfterAPowerCutBesideASickLeader` shows it.

`TestASickLeadersTailCannotBeToldFromAForgottenWrite` in `internal/core/replica` plays the two runs, and finds all three disks equal. The sound servers may serve in one, and lose an acknowledged write by it in the other.
To sync the commit index before each answer would tell them apart, at the price of a second sync in every write. We did not build that: it helps only while the leader can still be heard, and not beside one that is dead or silent.

We restarted some sound servers of 400 hostile clusters as a minority fell ill, or cut the power of all. In 76 no write succeeded for 25 s or more. With each reboot of those made a crash of the process, all 400 served.
So what waits is a majority that needs a rebooted disk, which is [as designed](../../docs/design/restarts.md).
