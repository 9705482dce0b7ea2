# pg-steps-lower-no-limit: the manual's steps to lower `max_connections` left the shard unled

**Fixed in the manual.** A model tester found it. The steps worked in 699a9561.

**How it showed.** The former primary was to get the lease before the other `hold`s were started, and it waited for them. Once they ran, a standby won with the old limit. The last step then kept the former primary from starting.

**The cause.** A member that has restarted waits for all the others. The standbys' servers had run on and received its WAL, so they tied with it.

**The fix.** The steps stop the standbys' servers too, and start all the `hold`s together. The former primary is then the furthest.

**The cost.** The standbys serve no reads meanwhile.

**The test.** There is none. The tester's script followed the new steps on the real programs.
