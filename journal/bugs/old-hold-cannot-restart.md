# old-hold-cannot-restart: the `hold` and the Go client of e249da6 cannot register twice under one name

**Closed, and not fixed.** Clients from before f716d47a are no longer supported, and the test has gone. A model that tested e5991674 found it, in 6 of 6 runs. The `hold` of 6f57596e restarted.

**The cause.** They send no `if_none_since`, and since format 8 a registration with none can only create a name.

**Why the request cannot settle it.** A new process's registration is the same, byte for byte, as one that a dead process sent long ago and that has been delayed. To accept the first is to let the second end a live primary's leases.
A server could date it by when its session was opened, but only TLS shows that the sender was alive then. That would be code for nothing but a build from before the last two formats, so it was not written.

**What was done.** The changelog and the page on upgrading said that such nodes need no change. They now say to upgrade them first.

**The test.** `TestANodeThatGivesNoDateCanRestart` was expected to fail.
