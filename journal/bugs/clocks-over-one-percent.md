# clocks-over-one-percent: a time daemon's slew could make two holders

**Open for the watchdog of a frozen `hold`.**

**Fixed.** It was an assumption of 699a9561, which a model tester listed among the faults under default settings.

**How it would show.** Chrony corrects an offset by running the clocks up to 8% fast or slow. Leases allow for 1%. So a slewed holder led for up to 0.6 s beside its successor, at the default ttl. It was not shown on a real machine, whose clock a test may not slew.

**Cause.** The boot clock and Go's monotonic one are both slewed.

**Fix.** [A holder goes by the faster of the steered and the raw clock, and a server by the slower.](../leases/two-clocks.md) That page has the cost, and what is left.

**Tests.** `internal/process/leaseclock`, `a_slewed_clock_prolongs_no_lease` in `python_deadlines.py`, and a planted bug.
