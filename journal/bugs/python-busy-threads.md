# python-busy-threads: a Python node's leases lapse while many of its program's threads compute

**Open.** It was a lead, which a model that tested 1d5d43a1 confirmed. `token()` rightly says no meanwhile, so there are never two holders.

**The cause.** The node's loop gives up the interpreter's lock at each system call, and gets it back only after the busy threads have had turns of 5 ms. A heartbeat takes many such calls.

**What was tried.** A selector that does not poll while the loop has other work, which saves most of those calls. These are runs of 10 s on four crowded cores, with the share of the calls of `token()` that said no.

| threads that spin | ttl and margin | as it is | with that selector |
|---|---|---|---|
| 15 | 10 s and 1 s | 0% | |
| 40 | 10 s and 5 s | 0% | |
| 15 | 2 s and 0.2 s | 0% | |
| 15 | 2 s and 1 s | 0, 4, 23 and 65% | 0, 1 and 15% |
| 40 | 2 s and 1 s | 100% | 100% |

It was no cure, and was not kept. Only another process could renew without that lock, and it would then have to learn when the program had hung or died.
Use a longer ttl, or compute in other processes.

**The test.** `TestAPythonNodeKeepsItsLeaseBesideBusyThreads` is expected to fail.
