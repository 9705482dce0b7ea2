# A lease is counted by two clocks

**The problem.** Leases assume that clocks run within 1% of true time, and chrony's default slews by up to 8% ([clocks-over-one-percent](../bugs/clocks-over-one-percent.md)).

| option | verdict |
|---|---|
| Allow for 10% | Every failover would be a tenth later, and a holder would stop a tenth sooner |
| The raw clock alone, with the time asleep added | It needs no state. But nobody corrects a raw clock, so a machine that only its daemon keeps right would become unsafe. The kernel's timers cannot run on it either |
| The greater of the two readings | It shows only which has run further since the boot |
| **The greater of the two advances, summed** | Chosen. A server sums the lesser |

The sum has a state, so it is each process's own. `client.Now` stays the boot clock, which `hold` shares with its watchdog, its monitor hook and the kernel's timer. They are all given `Lease.Remaining`, which is
shortened by the slew of the last heartbeat, so none of them has changed.

The clock leaves the steered one only for a difference of over 0.5%. Without that slack, an ordinary correction of 50 parts in a million would carry it away by 4 s a day, and the noise of two readings would add up too.
The clocks are compared at most every 50 ms, by three readings, and not if the process was paused between them.

**Cost.** The raw clock takes a system call. These are for `Lease.Held`, in three runs each on a busy machine.

| | ns |
|---|---|
| the boot clock alone | 220 to 226 |
| both at each call | 457 to 523 |
| the raw clock only when the deadline is near, as built | 226 to 258 |

Each reading of a server's clock gains one such call. Its effect on a server's throughput was not measured.

**What is left.** A slew that begins just as `hold` freezes is not known to its watchdog, whose kill may then be late by 8% of the time that was left. Nodes of older builds, and in other languages, go by their own clocks.
