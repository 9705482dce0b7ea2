# Real faults that leave nothing behind

**Cuts.** A relay in the path of every connection would add its own delay to the waits that we measure, and
cannot lose a SYN. So each server and node has its own loopback address, and nftables drops packets in a private
namespace. They are dropped as they arrive, since the kernel reports a drop on the way out to the sender.

Rules can be added by running `nft`, or over netlink from Go. For the rule that takes 400 nodes off the network,
21 times each:

| | median | worst |
|---|---|---|
| `nft -f` | 3.5 ms | 4.6 ms |
| netlink | 0.5 ms | 2.0 ms |

Either fits a phase that is held for 200 ms. Netlink won because it needs no program installed. With a user
namespace it needs no root either.

On many machines the lab has no namespace, and the firewall is not its own. There a node loses power by
attaching a filter that accepts nothing to each of its sockets, and stopping.

**Slow links.** The kernel that we had lacks netem, so there is a relay after all, but only between servers and
only in workloads that ask for it. One in front of the slowed server is not enough: a learner dials out to pull
its snapshot. Every server is behind the relay, and each direction is shaped by its receiver's limits.

**Stalled disks.** `fsfreeze` blocks for real, and that is the danger: a process that is blocked on a frozen
file system cannot be killed, so a lab that dies at that moment would leave it there for good. The freeze is
therefore made by a shell that thaws when its standard input closes. We killed the lab with SIGKILL during a
stall; two seconds later no process and no loop device was left.

**A mistake.** To clear up after `tenure-lab run | head`, the lab treated SIGPIPE as an interruption. Once a Go
program asks for that signal it also gets it for sockets. So a write to a server that had just been killed
could end the run, and the first run of `main-job.yaml` was thrown away unjudged.

**Slow syncs.** Hardware usually fails by getting slow, and a stall does not show what that does: every sync ends, but later than some timer. We wanted
syncs delayed and writes left alone, for any program, from any moment of a run.

| | |
|---|---|
| a flag in the server | tests only the syncs that we remembered, and not etcd's |
| `strace` with an injected delay | is how the outage was first reproduced. It needs the program, and an attach to each new process after it has started |
| a cap on the device's operations | slows writes too, and the delay of a sync depends on the file system |
| FUSE | puts every read and write through the lab |
| **a seccomp filter that notifies the lab** | parks only the syncs, is inherited at the fork, and needs no root |

Only the last was built. With 100 ms added, writes waited at most 207 ms, which is two syncs, and renewals 8 ms.

**CPU quotas.** A cgroup's quota bites only once a server has used it up, so an idle follower would never feel it. The lab sends SIGSTOP and SIGCONT in each period
instead, which is what a server sees when its neighbours in the container use the quota.

We expected that to stop any election at 40 ms in 100, as it does in an idle cluster. With the leader lost 5 s after the slices began, none of 11 runs failed, at
shares from 10% to 40%; with it lost within 2 s, all 7 did, and no leader was elected until the slices ended (805f13f, 60 nodes). Most likely the followers had
stretched their timeouts by then. So the scenario loses the leader after half a second, and the campaign draws that time on a logarithmic scale.

**Limits for slow servers.** A limit holds for a whole run, and one that leaves room for syncs of 2 s would pass any other fault. An excuse would pass a cluster that
never recovers while it lasts. So slow servers get workloads of their own in the campaign, with limits in proportion to the delay that was drawn, and the slowness
lasts for longer than a lease.
