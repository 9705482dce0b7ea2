# pg-url-of-another-machine: one machine answered for the quorum with the position of another

**Fixed.** A model tester found it in 699a9561.

**How it showed.** A shards file was copied with its URL. The laggard was then promoted without 20 of 20 confirmed rows.

**The cause.** The driver compared only the path of the data directory, which is the same everywhere.

**The fix.** A standby's position comes from its own files. Each session that is judged must be a process of the local server, and must see the same `postmaster.pid`.

**The cost.** One more query for each look.

**The test.** `TestAcceptanceAnotherServerAtTheURLIsNotBelieved`. The tester's script waited for a primary before it started the third member, which `hold` does not report until the cluster has the quorum. Our copy starts all three together.
