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
