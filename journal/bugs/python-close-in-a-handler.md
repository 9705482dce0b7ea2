# python-close-in-a-handler: `close()` could hang in a signal handler

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** A program that asked `token()` often, and closed its node on SIGTERM, sometimes never exited.

**Cause.** `close()` took the lock that the interrupted `token()` held. The lock inside `ended`, and the log's, could do the same.

**Fix.** The program's side takes no lock. `token()` reads the clock and then the lease, so whoever stops the lease afterwards counts the margin from a later time. `close()` sets a flag, wakes the event loop ([python-loop](../leases/python-loop.md)), and sleeps.
The log is written by a thread of its own. A reentrant lock would have cured only the first of the three.

**Cost.** `close()` waits the whole margin while any lease is live, since it no longer knows when a token was last asked for.

**Tests.** `close_in_a_handler`, in `TestThePythonClientCopesWithItsProgram`, raises the signal at each line in turn.
