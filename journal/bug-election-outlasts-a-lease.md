# election-outlasts-a-lease: on very slow disks short leases lapse while a leader is elected

**Open.** A tester who had not written the code slowed every server's syncs to 2 s and then hurt the leader, and leases of 3 s lapsed. No data is lost, and no shard has two holders.

**Cause.** Renewals wait for no disk, but they need a leader. A vote counts once it is on disk, and it waits for the sync that is under way. So nothing is renewed for up to two and a half syncs. The leases resume with their tokens as soon as there is a leader.

| every sync, in six simulated clusters with writes and a ttl of 3 s | clusters with a lapse before the leader is lost | after |
|---|--:|--:|
| 0.4 s | 0 | 0 |
| 0.7 s | 0 | 0 |
| 1 s | 0 | 3 |
| 2 s | 0 | 6 |

**Why it stays.** No fix has been tried, since each that we can see makes two holders. A vote that is sent before its sync can be cast twice, and a server that renews before it is elected can renew what another has expired.
Even one sync of 2 s and a heartbeat's interval leave a lease of 3 s next to nothing.

**Test.** `TestALeaseOutlastsAnElectionOnVerySlowDisks` in `verify/sim/world`.
