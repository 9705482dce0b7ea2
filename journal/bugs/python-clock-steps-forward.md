# python-clock-steps-forward: a step of the wall clock cut a margin short

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** During a move the holder's clock was stepped 10 s forward. `token()` had promised 4 s more, and the next holder had a token after 0.4 s.

**Cause.** A `threading.Timer` timed the margin. In a Python built without `sem_clockwait`, as conda-forge's is, every timed wait for a lock goes by the time of day. A step back would likewise have stopped the heartbeats.

**Fix.** The package has no timed wait for a lock, event or queue. Its event loop ([python-loop](../leases/python-loop.md)) sleeps in `poll`, and looks at the boot clock before it releases. `ended.wait` sleeps too, since programs pace their work by it.
To look at the clock after each `Timer` would have cured only the step forward. On conda-forge's 3.12 the next holder now had its token after 4.2 s.

**Cost.** `ended.wait` wakes 50 times a second, and may return 20 ms late.

**Tests.** `TestAPythonNodeThatIsDrainedKeepsItsMarginThoughTheClockSteps` makes every timed wait for an event end at once, so it needs no special Python.
