# promoter-gone: a promotion outlived its promoter and its lease

**Fixed.** If `hold` and its watchdog die with the promoter, that is [another bug](hold-and-watchdog-gone.md). Who found it was not recorded.

**How it showed.** With `--stop-is-final`, `tenure promoter` was killed during a promotion, and the lease was then revoked. The hook ran on, and promoted its database beside the next holder's, until the next demotion.
Without the flag the same befell a hook that was late: nothing killed it when `--promote-time` was up, and the lease was released.

**The cause.** Only the promoter killed a promotion, and it knows the processes by their being its descendants. The kernel forgets that when the promoter dies. The flag spares the [intent](promotion-outlives-its-lease.md),
so all that `hold` could do was to keep the lease, which a node that is revoked or cut off cannot.

**The fix.** Each promotion has a *brand*, which its processes inherit and `/proc` shows (`sidecar/brand_linux.go`). When the promoter dies, `hold` and the watchdog each kill whatever has the brand, and only then is the promotion over.

- The brand is a random hard limit on file locks, which Linux has not enforced since 2.4. It survives `setsid`, a double fork, `env -i` and closed descriptors, and needs no privilege.
- `su`, `runuser` and `sudo` reset every limit that they may. Without the flag that costs nothing, since `--promote-time` is still waited out. With it, a `hold` that may raise limits uses a UTS namespace as the brand.
- Where neither can be had, `hold` logs that it does without the flag, and writes intents.
- A process may fork and end between the listing of `/proc` and the look at it. So a sweep counts only when two listings in a row have lost nobody.

The promoter also ties the hook's group to a [fuse](hold-and-watchdog-gone.md), which needs nobody to be left.

| what else was considered | why not |
|---|---|
| a mark in the environment, or a descriptor that is inherited | `env -i` and `su -` drop the first, and databases write their titles over it. Python's `subprocess` closes the second |
| the soft limit alone | tried: `su` and `runuser` reset it even without the capability |
| a cgroup | it needs delegation, and `pam_systemd` moves processes out of it |
| a PID namespace under the promoter | a database that the hook starts would die with the promoter, and have other ids than its pid file says |
| `PTRACE_O_EXITKILL` | it would need nobody to be left, but a traced database loses its file capabilities, and a filter of system calls may kill the tracer |
| an intent when the promoter dies | a node that is cut off cannot write one |

**The tests.** `TestAPromotionWhoseStopIsFinalDoesNotOutliveItsPromoter`, the case "it has forked twice, and the promoter dies" of `TestHoldLetsNoPromotionOutliveItsLease`, and `TestNoProcessOutrunsItsBrand`,
whose relay of short processes escapes a single listing. The planted bug is `promotion-outlives-its-promoter`.

**The cost.** A database that the hook has started is killed if the promoter dies before the hook has succeeded. The stop hook would have followed anyway.
Under a promote hook, `ulimit -x unlimited` fails for want of privilege. Under root with the flag, the hook and what it starts have their own copy of the host's name, so a change on either side is not seen on the other.
A process that lowers that limit or leaves that namespace on purpose, as a container's runtime does, is work that the hook has handed on.
