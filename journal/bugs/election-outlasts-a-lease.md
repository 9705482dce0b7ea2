# election-outlasts-a-lease: on very slow disks short leases lapse while a leader is elected

**Open.** A tester who had not written the code slowed every server's syncs to 2 s and then hurt the leader, and leases of 3 s lapsed. No data is lost, and no shard has two holders.

**Cause.** Renewals wait for no disk, but they need a leader. A vote counts once it is on disk, and it waits for the sync that is under way. So nothing is renewed for up to two and a half syncs. The leases resume with their tokens as soon as there is a leader.

| every sync, in six simulated clusters with writes and a ttl of 3 s | clusters with a lapse before the leader is lost | after |
|---|--:|--:|
| 0.4 s | 0 | 0 |
| 0.7 s | 0 | 0 |
| 1 s | 0 | 3 |
| 2 s | 0 | 6 |

**Why it stays.** Each whole cure that we can see makes two holders. A vote that is sent before its sync can be cast twice, and a server that renews before it is elected can renew what another has expired.
Even one sync of 2 s and a heartbeat's interval leave a lease of 3 s next to nothing.

Suppose that a successor renews before any voter has its term on disk. A voter can then crash, forget the term, and help the old leader, which was only cut off, to commit that lease's expiry.
So one sync must come between the loss and the next renewal, and on a busy log it waits for the one under way. In the test that is 0.1 s to notice, 0.9 s and 2 s: the whole ttl, even for a lease renewed at the instant of the loss.

**What has been tried.** The candidate's sync and its voters' come in a row. To have them overlap, it asked for votes at once, and took none until its own was on disk. That could save one sync of the three, and so would not pass the test.
It failed sooner: a voter takes a request as evidence that the term is on the candidate's disk, which is how old disks are found out. An honest candidate gave up its id 4 ms after a healthy cluster's founding.
To go on would mean giving up that evidence. Without the change, with the loss at ten moments of a sync, leases lapse in 0, 4, 10 and 10 clusters of ten at syncs of 0.7, 1, 1.4 and 2 s.

**Test.** `TestALeaseOutlastsAnElectionOnVerySlowDisks` in `verify/sim/world`.
